"""Each drain of a stopped voter adds the clocks' difference to the expiry delay, although the voters' clocks stay the same.

Of six nodes, two voters are 1 s behind the others. The shard has one TTL of 1,000 hours. Three times, another voter
stops, the other nodes restart in turn, and that voter is drained and added again. Then all clocks are made equal.
Expected: a TTL of 1 s lasts at most 1 s longer. With --control, the drained voter keeps running.
The nodes are fault nodes. Run it from the project's root.
"""
import json
import signal
import subprocess
import time

from known_fleet import DEFAULT_FLAGS, IS_CONTROL, Fleet, require_setup, run_main, wait_for_setup


def advance_clocks(fleet, node_ids):
    for node_id in node_ids:
        with open(fleet.get_path(node_id) + ".faults.json", "w") as file:
            json.dump({"ClockOffset": 10**9}, file)
    fleet.send_signal(node_ids, signal.SIGUSR1)
    time.sleep(1)
    require_setup(fleet.run_command("accept-clock").returncode == 0, "accept-clock failed")
    time.sleep(2)


def main():
    with Fleet(6, [*DEFAULT_FLAGS, "--zone", "z"]) as fleet:
        fault_node = fleet.get_path("faultnode")
        subprocess.run(["go", "build", "-o", fault_node, "./internal/testkit/faultnode/faultnode"], check=True)
        fleet.start_nodes(fleet.node_ids, fault_node)
        fleet.create_cluster(shard_count=1)
        late_node_ids = set(fleet.get_status()["shards"][-1]["voters"][:2])
        advance_clocks(fleet, set(fleet.node_ids) - late_node_ids)
        require_setup(fleet.send_until_definite(fleet.node_ids, "PUT", "/v1/kv/long?ttl=1000h", "1")[0] == 200, "the put failed")
        for _ in range(3):
            voter_id = min(set(fleet.get_status()["shards"][-1]["voters"]) - late_node_ids)
            stopped_node_ids = [] if IS_CONTROL else [voter_id]
            fleet.kill_nodes(stopped_node_ids)
            # A restart drops the reading of the stopped voter, which would otherwise expire after retainedTicks.
            for node_id in list(fleet.processes):
                fleet.kill_nodes([node_id], signal.SIGTERM)
                fleet.start_nodes([node_id], fault_node)
                wait_for_setup(lambda: fleet.send_request(node_id, "GET", "/readyz")[0] == 200, 15, f"node {node_id} is not ready")
                time.sleep(0.3)
            require_setup(fleet.run_command("node", "drain", str(voter_id)).returncode == 0, "node drain failed")
            fleet.start_nodes(stopped_node_ids, fault_node)
            time.sleep(1)
            require_setup(fleet.run_command("node", "add", fleet.get_address(voter_id)).returncode == 0, "node add failed")
            fleet.wait_until_healthy()
        advance_clocks(fleet, fleet.node_ids)
        start_time = time.monotonic()
        require_setup(fleet.send_until_definite(fleet.node_ids, "PUT", "/v1/kv/lease?ttl=1s", "1")[0] == 200, "the put failed")
        wait_for_setup(lambda: fleet.read_counter(fleet.node_ids, "lease") == 0, 20, "the lease exists")
        duration_s = time.monotonic() - start_time
        return duration_s > 2.5, f"expected a lifetime of at most 2.5 s, got {duration_s:.3f} s"


run_main(main)
