"""A TTL ends early if it starts while its leader reaches only late clocks, and these then step forward.

Two of a shard's three voters are almost 10 s behind the other nodes, which are paused when the TTL starts. Then the two slew further back.
Expected: the lease lasts for its TTL. With --control, no node is paused.

The nodes are fault nodes. Run it from the project's root.
"""
import itertools
import json
import signal
import subprocess
import time

from known_fleet import DEFAULT_FLAGS, IS_CONTROL, Fleet, require_setup, run_main, wait_for_setup
from partition_keys import find_partition_key

LEAD_S, TTL_S, SHARD_COUNT = 9.997, 70, 8
# A node keeps the clock of a disconnected peer for 20 s.
PAUSE_S = 25


def write_wall_offset(fleet, node_ids, offset_s):
    for node_id in node_ids:
        with open(fleet.get_path(node_id) + ".faults.json", "w") as file:
            json.dump({"ClockOffset": int(offset_s * 1e9)}, file)
    fleet.send_signal(node_ids, signal.SIGUSR1)


def main():
    with Fleet(5, [*DEFAULT_FLAGS, "--zone", "z"]) as fleet:
        fault_node = fleet.get_path("faultnode")
        subprocess.run(["go", "build", "-o", fault_node, "./internal/testkit/faultnode/faultnode"], check=True)
        fleet.start_nodes(fleet.node_ids, fault_node)
        fleet.create_cluster(shard_count=SHARD_COUNT, replica_count=3)
        metadata_voters, *data_voters = (set(shard["voters"]) for shard in fleet.get_status()["shards"])
        shard_id, late_ids = next((shard_id, pair) for shard_id, voters in enumerate(data_voters, 1) for pair in itertools.combinations(voters, 2)
                                  if 2 * len(metadata_voters & set(pair)) < len(metadata_voters))
        key, other_ids = find_partition_key(shard_id, SHARD_COUNT), sorted(set(fleet.node_ids) - set(late_ids))
        write_wall_offset(fleet, other_ids, LEAD_S)
        time.sleep(1)
        # The step stands in for a day of slew. Delay can make the wall clocks seem to disagree.
        wait_for_setup(lambda: fleet.run_command("accept-clock").returncode == 0, 20, "accept-clock fails")
        time.sleep(3)
        if not IS_CONTROL:
            fleet.send_signal(other_ids, signal.SIGSTOP)
            time.sleep(PAUSE_S)
        start_time = time.monotonic()
        require_setup(fleet.send_until_definite(late_ids, "PUT", f"/v1/kv/{key}?ttl={TTL_S}s", "1")[0] == 200, "the put failed")
        fleet.send_signal(other_ids, signal.SIGCONT)
        write_wall_offset(fleet, late_ids, -5)
        require_setup(fleet.read_counter(late_ids, key) == 1, "the lease is absent directly after the trigger")
        wait_for_setup(lambda: fleet.read_counter(other_ids, key) == 0, TTL_S + 15, "the lease exists")
        duration_s = time.monotonic() - start_time
        return duration_s < TTL_S, f"expected a lifetime of at least {TTL_S} s, got {duration_s:.1f} s"


run_main(main)
