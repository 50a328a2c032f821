"""Two of five disks are full, so `set-replicas 3` is deferred. A clean restart of a third node lets the removals pass.

Needs its own mount namespace. --control leaves out the restart.
"""
import os
import re
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from fleet_nodes import Fleet, require_setup


def list_failures(server) -> list:
    with ThreadPoolExecutor(32) as pool:
        replies = pool.map(lambda index: server.send_request("PUT", f"/v1/kv/probe{index}?timeout=3s", "1"), range(32))
        return [reply for reply in replies if reply[0] != 200]


def get_spare_bytes(server) -> int:
    metrics = server.send_request("GET", "/metrics")[1].decode()
    free_bytes, reserve_bytes = (float(re.search(rf"^onelog_disk_{name}_bytes\S* (\S+)", metrics, re.M)[1]) for name in ("free", "reserve"))
    return int(free_bytes - reserve_bytes)


with Fleet() as fleet:
    servers = [fleet.create_server() for _ in range(5)]
    for server in servers:
        os.mkdir(server.data_directory)
        require_setup(subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "none", server.data_directory]).returncode == 0, "mount")
    fleet.initialize_cluster([server.start_process() for server in servers], 16, 5)
    time.sleep(3)
    ordered = [servers[node["id"] - 1] for node in sorted(fleet.get_status()["nodes"], key=lambda node: -node["leader_count"])]
    for step in range(3):
        for server in ordered[:2]:
            with open(os.path.join(server.data_directory, f"filler{step}"), "wb") as file:
                file.write(bytes(max(0, get_spare_bytes(server) + (3 << 20))))
        time.sleep(3)
    require_setup(all(get_spare_bytes(server) < 0 for server in ordered[:2]), "the disks are not full")
    require_setup(not list_failures(ordered[4]), "writes fail beside a minority of full disks")
    require_setup(fleet.run_command("set-replicas", 3).returncode == 0, "set-replicas")
    time.sleep(12)
    require_setup(not list_failures(ordered[4]), "writes fail before the restart")
    if "--control" not in sys.argv:
        ordered[2].stop_process(signal.SIGTERM)
        time.sleep(12)
        ordered[2].start_process()
    time.sleep(12)
    failures = list_failures(ordered[4])
    print(fleet.run_command("status", "--shards").stdout, failures[:1])
    print(f"expected: no put fails while three of five nodes have space; actual: {len(failures)} of 32 failed")
    sys.exit(int(bool(failures)))
