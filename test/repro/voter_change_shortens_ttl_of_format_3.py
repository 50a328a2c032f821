"""After an upgrade from format version 3, a drain ends a TTL from before the upgrade early while the clocks differ.

All six nodes are upgraded. Three voters have the correct time, the other nodes are 8 s ahead, and one of the three is drained.
Expected: a TTL of 55 s lasts 55 s. With --control, the earlier release is 651ab25, which stores last_expiry_ms.
The upgraded nodes are fault nodes. Run it from the project's root.
"""
import json
import os
import signal
import subprocess
import time

from cluster import BINARY, build_release
from known_fleet import IS_CONTROL, Fleet, require_setup, run_main, wait_for_setup

TTL_S = 55


def main():
    with Fleet(6, binary=build_release("651ab25" if IS_CONTROL else "1e4daa5")) as fleet:
        fault_node = fleet.get_path("faultnode")
        subprocess.run(["go", "build", "-o", fault_node, "./internal/testkit/faultnode/faultnode"], check=True)
        fleet.create_cluster(shard_count=1)
        fleet.binary, start_time = BINARY, time.monotonic()
        require_setup(fleet.send_until_definite(fleet.node_ids, "PUT", f"/v1/kv/lease?ttl={TTL_S}s", "1")[0] == 200, "the put failed")
        # These writes force a flush, so that the upgraded nodes do not replay the put.
        for index in range(100):
            fleet.send_until_definite(fleet.node_ids, "PUT", f"/v1/kv/large{index}", os.urandom(500_000))
        for node_id in fleet.node_ids:
            fleet.kill_nodes([node_id], signal.SIGTERM)
            fleet.start_nodes([node_id], fault_node)
            fleet.wait_until_healthy()
        wait_for_setup(lambda: fleet.get_status().get("format_version") == 4, 20, "format_version is not 4")
        late_node_ids = fleet.get_status()["shards"][-1]["voters"][:3]
        for node_id in set(fleet.node_ids) - set(late_node_ids):
            with open(fleet.get_path(node_id) + ".faults.json", "w") as file:
                json.dump({"ClockOffset": 8 * 10**9}, file)
            fleet.send_signal([node_id], signal.SIGUSR1)
        time.sleep(1)
        # The steady clocks would otherwise slew to their wall clocks within a day.
        require_setup(fleet.run_command("accept-clock").returncode == 0, "accept-clock failed")
        time.sleep(3)
        require_setup(fleet.run_command("node", "drain", str(late_node_ids[0])).returncode == 0, "node drain failed")
        require_setup(time.monotonic() - start_time < TTL_S - 2, "the drain has ended too late")
        wait_for_setup(lambda: fleet.read_counter(fleet.node_ids, "lease") == 0, TTL_S + 15, "the lease exists")
        duration_s = time.monotonic() - start_time
        return duration_s < TTL_S, f"expected a lifetime of at least {TTL_S} s, got {duration_s:.3f} s"


run_main(main)
