"""The import command of 992f56b7 resumes after trust-disks has lost its first line, and exits with 0.

With --control, this release's command resumes from the same checkpoint, which has no further line to write.
"""
import os
import pathlib
import shutil
import signal
import sys

from cluster import BINARY, build_release
from fleet_nodes import Fleet, poll_until, require_setup

LINE = '{"key": "{acct:7}/balance", "value": "100"}\n'

with Fleet([]) as fleet:
    previous_binary = build_release("992f56b7")
    servers = [fleet.create_server().start_process() for _ in range(3)]
    fleet.initialize_cluster(servers, 1, 3)
    for server in servers:
        server.stop_process(signal.SIGTERM)
        shutil.copytree(server.data_directory, server.data_directory + ".copy")
    for server in servers:
        server.start_process()

    input_path = pathlib.Path(fleet.directory, "input.jsonl")
    arguments = ["import", input_path, "--checkpoint", f"{input_path}.checkpoint"]
    input_path.write_text(LINE + "invalid\n")
    stopped = fleet.run_command(*arguments, binary=previous_binary)
    require_setup("resumes after line 1" in stopped.stderr, "import: " + stopped.stderr)

    for server in servers:
        server.power_off()
    for server in servers[:2]:
        server.delete_data()
        os.rename(server.data_directory + ".copy", server.data_directory)
        server.start_process()
    require_setup(poll_until(lambda: len(fleet.get_status().get("waiting_replicas") or []) == 4, 120), "expected 4 waiting replicas")
    trusted = fleet.run_command("trust-disks", "--accept-data-loss")
    require_setup(trusted.returncode == 0, "trust-disks: " + trusted.stderr)
    scanned = fleet.run_command("scan", "{acct:7}/")
    require_setup(scanned.returncode == 0 and not scanned.stdout, "expected an empty scan: " + scanned.stdout + scanned.stderr)

    input_path.write_text(LINE)
    resumed = fleet.run_command(*arguments, binary=BINARY if "--control" in sys.argv else previous_binary)
    print(f"expected: an error that asks for --restart; actual: exit status {resumed.returncode}: {resumed.stderr}{resumed.stdout}")
    require_setup(resumed.returncode == 0 or "--restart" in resumed.stderr, "the import has another error")
    sys.exit(1 if resumed.returncode == 0 else 0)
