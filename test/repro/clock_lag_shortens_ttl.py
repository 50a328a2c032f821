"""A TTL ends early if two of its shard's three voters are almost 10 s behind the other nodes, and slew beyond that.

Expected: every lease lasts for its TTL. With --control, the two are 8 s behind.

The nodes are fault nodes. Run it from the project's root.
"""
import itertools
import json
import signal
import subprocess
import time

from known_fleet import DEFAULT_FLAGS, IS_CONTROL, Fleet, require_setup, run_main, wait_for_setup

LEAD_S = 8 if IS_CONTROL else 9.997
TTL_S, KEY_COUNT = 70, 60


def write_wall_offset(fleet, node_ids, offset_s):
    for node_id in node_ids:
        with open(fleet.get_path(node_id) + ".faults.json", "w") as file:
            json.dump({"ClockOffset": int(offset_s * 1e9)}, file)


def main():
    with Fleet(5, [*DEFAULT_FLAGS, "--zone", "z"]) as fleet:
        fault_node = fleet.get_path("faultnode")
        subprocess.run(["go", "build", "-o", fault_node, "./internal/testkit/faultnode/faultnode"], check=True)
        fleet.start_nodes(fleet.node_ids, fault_node)
        fleet.create_cluster(shard_count=8, replica_count=3)
        metadata_voters, *data_voters = (set(shard["voters"]) for shard in fleet.get_status()["shards"])
        late_ids = next(pair for voters in data_voters for pair in itertools.combinations(voters, 2)
                        if 2 * len(metadata_voters & set(pair)) < len(metadata_voters))
        other_ids = sorted(set(fleet.node_ids) - set(late_ids))
        write_wall_offset(fleet, other_ids, LEAD_S)
        fleet.send_signal(other_ids, signal.SIGUSR1)
        time.sleep(1)
        # The step stands in for a day of slew. Delay can make the wall clocks seem to disagree.
        wait_for_setup(lambda: fleet.run_command("accept-clock").returncode == 0, 20, "accept-clock fails")
        time.sleep(3)
        start_time = time.monotonic()
        for index in range(KEY_COUNT):
            require_setup(fleet.send_until_definite(other_ids, "PUT", f"/v1/kv/lease{index}?ttl={TTL_S}s", "1")[0] == 200, "a put failed")
        time.sleep(1)
        write_wall_offset(fleet, late_ids, -5)
        fleet.send_signal(late_ids, signal.SIGUSR1)

        def has_all_leases():
            return all(fleet.read_counter(other_ids, f"lease{index}") != 0 for index in range(KEY_COUNT))

        require_setup(has_all_leases(), "a lease is absent directly after the trigger")
        wait_for_setup(lambda: not has_all_leases(), TTL_S + 15, "the leases exist")
        duration_s = time.monotonic() - start_time
        return duration_s < TTL_S, f"expected a lifetime of at least {TTL_S} s, got {duration_s:.1f} s"


run_main(main)
