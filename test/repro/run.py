#!/usr/bin/env python3
"""Runs the scripts of expected-failures.txt against a build of the checkout, all at once, and prints each result.

Run it as root from the repository's root: each script gets its own network and mount namespaces and temporary directory.
A script exits with 1 while its bug shows, with 0 if it does not, and with 2 if its own setup failed.
This program fails if a script that is marked as deterministic passes or raises an exception.
A script that is marked as saturating needs up to eight idle cores, and runs only if it is named.
"""
import argparse
import concurrent.futures
import contextlib
import os
import pathlib
import re
import signal
import subprocess
import sys
import tempfile
import time
from typing import NamedTuple

SCRIPT_DIRECTORY = pathlib.Path(__file__).resolve().parent
OUTPUT_DIRECTORY = pathlib.Path("bin/repro").resolve()
PASSED, ABORTED = "passed", "aborted"
VERDICTS = {0: PASSED, 1: "failed as expected", 2: "setup failed"}
KINDS = ("deterministic", "scheduled", "saturating")
TIMEOUT_S, SATURATING_TIMEOUT_S = 240, 600
POLL_INTERVAL_S = 0.1
is_interrupted = False


class ExpectedFailure(NamedTuple):
    kind: str
    name: str
    arguments: list[str]

    def get_id(self) -> str:
        return "".join([pathlib.Path(self.name).name, *self.arguments])

    def get_path(self) -> pathlib.Path:
        return SCRIPT_DIRECTORY / f"{self.name}.py"


def read_expected_failures() -> list[ExpectedFailure]:
    rows = [line.split() for line in (SCRIPT_DIRECTORY / "expected-failures.txt").read_text().splitlines() if line and not line.startswith("#")]
    if unknown_kinds := {row[0] for row in rows} - set(KINDS):
        sys.exit(f"expected-failures.txt has the kinds {sorted(unknown_kinds)}, expected {KINDS}")
    return [ExpectedFailure(kind, name, arguments) for kind, name, *arguments in rows]


def build_binaries(scripts: list[ExpectedFailure], binary: pathlib.Path) -> None:
    """Also builds the earlier releases that scripts name, because the namespaces reach no module proxy."""
    subprocess.run(["go", "build", "-o", binary, "./cmd/onelog"], check=True)
    os.environ["ONELOG_BINARY"], sys.dont_write_bytecode = str(binary), True
    from cluster import build_release
    for script in scripts:
        for commit in re.findall(r'build_release\("(\w+)"\)', script.get_path().read_text()):
            build_release(commit)


def wait_for_verdict(process: subprocess.Popen[bytes], timeout_s: int) -> str:
    """Returns after it has ended the script's process group."""
    deadline = time.monotonic() + timeout_s
    while process.poll() is None and time.monotonic() < deadline and not is_interrupted:
        time.sleep(POLL_INTERVAL_S)
    verdict = "timed out" if process.returncode is None else VERDICTS.get(process.returncode, ABORTED)
    # The script's handler removes its mounts.
    process.terminate()
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(5)
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    return verdict


def run_script(script: ExpectedFailure, binary: pathlib.Path) -> bool:
    """Returns whether the result is unexpected."""
    log_path, start_time = OUTPUT_DIRECTORY / f"{script.get_id()}.log", time.monotonic()
    command = ["unshare", "--net", "--mount", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", sys.executable, "-B", str(script.get_path()), *script.arguments]
    with tempfile.TemporaryDirectory(prefix="repro-", ignore_cleanup_errors=True) as directory, log_path.open("w") as log:
        environment = {**os.environ, "ONELOG_BINARY": str(binary), "TMPDIR": directory}
        process = subprocess.Popen(command, env=environment, stdout=log, stderr=log, stdin=subprocess.DEVNULL, start_new_session=True)
        verdict = wait_for_verdict(process, SATURATING_TIMEOUT_S if script.kind == "saturating" else TIMEOUT_S)
    output = log_path.read_text(errors="replace").strip()
    if verdict != PASSED and "Traceback (most recent call last)" in output:
        verdict = ABORTED
    is_unexpected = verdict in (PASSED, ABORTED) and script.kind == "deterministic"
    last_line = output.rpartition("\n")[2]
    label = f"{verdict.upper()} UNEXPECTEDLY" if is_unexpected else verdict
    print(f"{label:20} {script.get_id()} ({time.monotonic() - start_time:.0f} s): {last_line[:220]}", flush=True)
    return is_unexpected


def handle_signal(*_: object) -> None:
    global is_interrupted
    is_interrupted = True


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="scripts to run, each joined with its arguments, as in NAME--single; the default is all but the saturating ones")
    parser.add_argument("--prepare", type=pathlib.Path, metavar="DIRECTORY", help="only build the binaries there, and list the scripts")
    parser.add_argument("--prepared", type=pathlib.Path, metavar="DIRECTORY", help="use the binaries of --prepare")
    options = parser.parse_args()
    scripts = [script for script in read_expected_failures() if script.get_id() in options.names or not options.names and script.kind != "saturating"]
    if unknown_names := set(options.names) - {script.get_id() for script in scripts}:
        parser.error(f"expected-failures.txt does not list {sorted(unknown_names)}")
    OUTPUT_DIRECTORY.mkdir(parents=True, exist_ok=True)
    binary = (options.prepare or options.prepared or OUTPUT_DIRECTORY).resolve() / "onelog"
    if not options.prepared:
        build_binaries(scripts, binary)
    if options.prepare:
        print(*(f"prepared {script.get_id()}" for script in scripts), sep="\n")
        return 0
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, handle_signal)
    with concurrent.futures.ThreadPoolExecutor(max(len(scripts), 1)) as pool:
        return int(any(list(pool.map(lambda script: run_script(script, binary), scripts))) or is_interrupted)


sys.exit(main())
