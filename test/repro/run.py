#!/usr/bin/env python3
"""Runs the scripts of expected-failures.txt against a build of the checkout, and prints each result.

Run it as root from the repository's root: each script gets its own network and mount namespaces and temporary directory.
A script exits with 1 while its bug shows, with 0 if it does not, and with 2 if its own setup failed.
This program fails only if a script that is marked as deterministic passes.
"""
import argparse
import concurrent.futures
import contextlib
import os
import pathlib
import signal
import subprocess
import sys
import tempfile
import time
from typing import NamedTuple

SCRIPT_DIRECTORY = pathlib.Path(__file__).resolve().parent
OUTPUT_DIRECTORY = pathlib.Path("bin/repro").resolve()
RELEASED_COMMITS = ("9f1453e", "cd3bed9", "1e4daa5", "651ab25", "504bdeb")
PASSED = "passed"
VERDICTS = {0: PASSED, 1: "failed as expected", 2: "setup failed"}
TIMEOUT_S = 240


class ExpectedFailure(NamedTuple):
    is_deterministic: bool
    name: str
    arguments: list[str]


def read_expected_failures() -> list[ExpectedFailure]:
    rows = [line.split() for line in (SCRIPT_DIRECTORY / "expected-failures.txt").read_text().splitlines() if line and not line.startswith("#")]
    return [ExpectedFailure({"deterministic": True, "scheduled": False}[kind], name, arguments) for kind, name, *arguments in rows]


def run_script(script: ExpectedFailure, binary: pathlib.Path) -> bool:
    """Returns whether the script passed unexpectedly."""
    log_path, start_time = OUTPUT_DIRECTORY / ("".join([script.name, *script.arguments]) + ".log"), time.monotonic()
    command = ["unshare", "--net", "--mount", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", sys.executable, "-B", SCRIPT_DIRECTORY / f"{script.name}.py", *script.arguments]
    with tempfile.TemporaryDirectory(prefix="repro-", ignore_cleanup_errors=True) as directory, log_path.open("w") as log:
        environment = {**os.environ, "ONELOG_BINARY": str(binary), "TMPDIR": directory}
        process = subprocess.Popen(command, env=environment, stdout=log, stderr=log, stdin=subprocess.DEVNULL, start_new_session=True)
        try:
            verdict = VERDICTS.get(process.wait(TIMEOUT_S), "aborted")
        except subprocess.TimeoutExpired:
            verdict = "timed out"
            # The script's handler removes its mounts.
            process.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(5)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
    output = log_path.read_text(errors="replace").strip()
    if verdict != PASSED and "Traceback (most recent call last)" in output:
        verdict = "aborted"
    is_unexpected = verdict == PASSED and script.is_deterministic
    last_line = output.rpartition("\n")[2]
    print(f"{'PASSED UNEXPECTEDLY' if is_unexpected else verdict:19} {log_path.stem} ({time.monotonic() - start_time:.0f} s): {last_line[:220]}", flush=True)
    return is_unexpected


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="scripts to run; the default is all")
    names = parser.parse_args().names
    scripts = [script for script in read_expected_failures() if not names or script.name in names]
    if unknown_names := set(names) - {script.name for script in scripts}:
        parser.error(f"expected-failures.txt does not list {sorted(unknown_names)}")
    binary = OUTPUT_DIRECTORY / "onelog"
    subprocess.run(["go", "build", "-o", binary, "./cmd/onelog"], check=True)
    # The namespaces reach no module proxy, so earlier releases are built here.
    os.environ["ONELOG_BINARY"], sys.dont_write_bytecode = str(binary), True
    from cluster import build_release
    for commit in RELEASED_COMMITS:
        if any(commit in (SCRIPT_DIRECTORY / f"{script.name}.py").read_text() for script in scripts):
            build_release(commit)
    with concurrent.futures.ThreadPoolExecutor(max(len(os.sched_getaffinity(0)) // 3, 1)) as pool:
        return int(any(list(pool.map(lambda script: run_script(script, binary), scripts))))


sys.exit(main())
