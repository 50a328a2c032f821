"""A client's write during a repeated recover must leave a state that another recover can resolve without the loss of a healthy node.

With --control, no client writes and no node pauses.
"""
import itertools
import os
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import BINARY
from fleet_nodes import Fleet, poll_until, require_setup

PATHS = [f"/v1/kv/key{index}" for index in range(200)]

with Fleet() as fleet, ThreadPoolExecutor(40) as pool:
    servers = [fleet.create_server().start_process() for _ in range(5)]
    fleet.initialize_cluster(servers, 32, 5)
    servers[0].stop_process()
    for path in PATHS:
        require_setup(poll_until(lambda: servers[1].send_request("PUT", path, b"old")[0] == 200, 20), "put failed")
    backup_directory = os.path.join(fleet.directory, "backup")
    require_setup(fleet.run_command("backup", backup_directory).returncode == 0, "backup failed")
    for server in servers[1:]:
        server.stop_process()
        server.delete_data()
    for server in servers:
        server.start_process()
    result = fleet.run_command("recover", "--accept-data-loss")
    require_setup(result.returncode == 0 and fleet.wait_healthy(40), "recover: " + result.stderr)
    is_done, counter, acknowledged_paths = threading.Event(), itertools.count(), []

    def write_keys(server):
        while not is_done.is_set():
            path = f"/v1/kv/new{next(counter)}"
            if server.send_request("PUT", path + "?timeout=300ms", b"new")[0] == 200:
                acknowledged_paths.append(path)

    command = subprocess.Popen([BINARY, "recover", "--accept-data-loss", "--backup", backup_directory, "--endpoints", fleet.get_endpoints()],
                               stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True, env=fleet.environment)
    first_line = command.stderr.readline()
    require_setup(first_line.startswith("recovered"), "second recover: " + first_line)
    if "--control" not in sys.argv:
        # The paused nodes miss the installations in progress, and receive entries that the replaced leaders had sent.
        for server in servers[3:]:
            server.process.send_signal(signal.SIGSTOP)
        for server in servers[:3] * 6:
            pool.submit(write_keys, server)
        time.sleep(2)
        for server in servers[3:]:
            server.process.send_signal(signal.SIGCONT)
    print("second recover:", command.stderr.read()[-400:], command.wait())
    time.sleep(2)
    is_done.set()
    time.sleep(6)
    result = fleet.run_command("recover", "--accept-data-loss", "--timeout", "15s")
    print("third recover:", result.returncode, result.stderr[-400:])
    statuses = list(pool.map(lambda path: servers[0].send_request("GET", path + "?timeout=1s")[0], acknowledged_paths[:3000]))
    print(f"{statuses.count(404)} of {len(statuses)} acknowledged keys are absent")
    if not fleet.wait_healthy(20) or 404 in statuses:
        for server in servers:
            statuses = list(pool.map(lambda path: server.send_request("GET", path + "?timeout=1s")[0], PATHS))
            print(server.name, "fails", statuses.count(503), "reads")
        print([line for line in fleet.run_command("status").stdout.splitlines() if line.startswith(("Cluster", "Shards w", "Shards s"))])
        sys.exit(1)
