"""A TTL ends early if two of its shard's three voters are behind the other nodes, and their time is lost.

Expected: every lease lasts for its TTL. The first argument selects the trigger:

  drift    the two are almost 10 s behind, and slew beyond that (the default). With --control, they are 8 s behind.
  recover  the two are 8 s behind, empty nodes replace them, the others restart, and recover runs. With --control, none restarts.

The nodes are fault nodes. Run it from the project's root.
"""
import itertools
import json
import shutil
import signal
import subprocess
import sys
import time

from known_fleet import DEFAULT_FLAGS, IS_CONTROL, Fleet, require_setup, run_main, wait_for_setup

IS_RECOVERY = "recover" in sys.argv
LEAD_S = 8 if IS_RECOVERY or IS_CONTROL else 9.997
TTL_S, KEY_COUNT = 70, 60


def write_wall_offset(fleet, node_ids, offset_s):
    for node_id in node_ids:
        with open(fleet.get_path(node_id) + ".faults.json", "w") as file:
            json.dump({"ClockOffset": int(offset_s * 1e9)}, file)


def replace_and_recover(fleet, fault_node, lost_ids, survivor_ids):
    fleet.kill_nodes(lost_ids)
    fleet.remove_markers(lost_ids)
    for node_id in lost_ids:
        shutil.rmtree(fleet.get_path(node_id))
    write_wall_offset(fleet, lost_ids, LEAD_S)
    fleet.start_nodes(lost_ids, fault_node)
    time.sleep(12)
    if not IS_CONTROL:
        for node_id in survivor_ids:
            fleet.kill_nodes([node_id])
            fleet.start_nodes([node_id], fault_node)
            time.sleep(3)
    result = fleet.run_command("recover", "--accept-data-loss")
    require_setup(result.returncode == 0, "recover failed: " + result.stderr)


def main():
    with Fleet(6 if IS_RECOVERY else 5, [*DEFAULT_FLAGS, "--zone", "z"]) as fleet:
        fault_node = fleet.get_path("faultnode")
        subprocess.run(["go", "build", "-o", fault_node, "./internal/testkit/faultnode/faultnode"], check=True)
        fleet.start_nodes(fleet.node_ids, fault_node)
        fleet.create_cluster(shard_count=2 if IS_RECOVERY else 8, replica_count=3)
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
        if IS_RECOVERY:
            replace_and_recover(fleet, fault_node, late_ids, other_ids)
        else:
            write_wall_offset(fleet, late_ids, -5)
            fleet.send_signal(late_ids, signal.SIGUSR1)

        def has_all_leases():
            return all(fleet.read_counter(other_ids, f"lease{index}") != 0 for index in range(KEY_COUNT))

        require_setup(has_all_leases(), "a lease is absent directly after the trigger")
        wait_for_setup(lambda: not has_all_leases(), TTL_S + 15, "the leases exist")
        duration_s = time.monotonic() - start_time
        return duration_s < TTL_S, f"expected a lifetime of at least {TTL_S} s, got {duration_s:.1f} s"


run_main(main)
