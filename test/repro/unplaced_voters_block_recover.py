"""A repeated recover must restore the writes of returned lost nodes, also after node add has given a shard voters outside its placement.

With --control, no node is added.
"""
import sys
import time

from fleet_nodes import Fleet, poll_until, require_setup

KEYS = [f"/v1/kv/key{index}" for index in range(40)]

with Fleet() as fleet:
    servers = [fleet.create_server().start_process() for _ in range(5)]
    fleet.initialize_cluster(servers, 6, 5)
    survivor, lost = servers[0], servers[1:]
    survivor.stop_process()
    for key in KEYS:
        require_setup(poll_until(lambda: lost[0].send_request("PUT", key, b"value")[0] == 200, 20), "put failed")
    for server in lost:
        server.stop_process()
    survivor.start_process()
    result = fleet.run_command("recover", "--lost-nodes", "2,3,4,5", "--accept-data-loss")
    require_setup(result.returncode == 0, "recover: " + result.stderr)
    if "--control" not in sys.argv:
        added = [fleet.create_server().start_process() for _ in range(2)]
        result = fleet.run_command("node", "add", "--no-wait", *(server.client_address for server in added))
        require_setup(result.returncode == 0, "node add: " + result.stderr)
    time.sleep(8)
    for server in lost:
        server.start_process()
    time.sleep(8)
    result = fleet.run_command("recover", "--accept-data-loss", "--timeout", "30s")
    if result.returncode != 0:
        print("placements:", [shard["placement"] for shard in fleet.get_status()["shards"]])
        print(fleet.run_command("status", "--shards").stdout.split("All shards:")[1], result.stderr.splitlines()[-1])
        sys.exit(1)
    if not poll_until(lambda: all(survivor.send_request("GET", key)[1] == b"value" for key in KEYS), 15):
        print("acknowledged writes are missing after the repeated recover")
        sys.exit(1)
