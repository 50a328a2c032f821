"""No record ends before its TTL while most wall clocks are right.

Seven nodes stop for OUTAGE_S. The three of the only data shard boot with the wall clocks of their stop, take a put with a TTL of 5 minutes,
and stop again. The other four then start with right clocks, and the three follow. --control gives the three right clocks from the start.
"""
import time

from known_fleet import IS_CONTROL, require_setup, run_main, wait_for_setup
from shifted_clocks import ShiftedClockFleet

OUTAGE_S = 14 * 60


def main() -> tuple[bool, str]:
    with ShiftedClockFleet(7) as fleet:
        fleet.create_cluster(shard_count=1, replica_count=3)
        time.sleep(3)
        shard_node_ids = fleet.get_status()["shards"][1]["placement"]
        other_ids = [node_id for node_id in fleet.node_ids if node_id not in shard_node_ids]
        fleet.kill_nodes(fleet.node_ids)
        fleet.remove_markers(fleet.node_ids)

        fleet.offset_s = OUTAGE_S if IS_CONTROL else 0
        fleet.start_nodes(shard_node_ids)
        require_setup(fleet.send_until_definite(shard_node_ids, "PUT", "/v1/kv/token?ttl=5m", b"1")[0] == 200, "the put failed")
        put_time = time.monotonic()
        fleet.kill_nodes(shard_node_ids)
        fleet.remove_markers(shard_node_ids)

        fleet.offset_s = OUTAGE_S
        fleet.start_nodes(other_ids)
        time.sleep(12)
        fleet.start_nodes(shard_node_ids)
        wait_for_setup(lambda: fleet.read_counter(fleet.node_ids, "token") is not None, 60, "no read succeeds")
        time.sleep(3)
        has_ended = fleet.read_counter(fleet.node_ids, "token") == 0
        return has_ended, f"the record {'has ended' if has_ended else 'exists'} {time.monotonic() - put_time:.0f} s after its put"


run_main(main)
