"""A rolling upgrade from 992f56b7 makes a running cluster follow wrong wall clocks for new TTLs.

All wall clocks step one hour ahead, which a running cluster ignores. The nodes are then upgraded one at a time.
Expected: a record with a TTL of 1 s is absent after 13 s. With --control, the nodes run this release from the start, and are only restarted.

Only the child processes' wall clocks are shifted, in their private copies of the vDSO. That needs x86-64 Linux.
"""
import signal
import time

from cluster import BINARY, build_release
from known_fleet import IS_CONTROL, log_step, require_setup, run_main
from shifted_clocks import ShiftedClockFleet

STEP_S, WAIT_S = 3600, 13


def main() -> tuple[bool, str]:
    with ShiftedClockFleet(3, binary=BINARY if IS_CONTROL else build_release("992f56b7")) as fleet:
        assert isinstance(fleet, ShiftedClockFleet)
        fleet.create_cluster(shard_count=2, replica_count=3)
        time.sleep(3)
        fleet.set_clock_offset(STEP_S)
        time.sleep(4)
        fleet.binary = BINARY
        for node_id in fleet.node_ids:
            fleet.kill_nodes([node_id], signal.SIGTERM)
            fleet.start_node(node_id)
            fleet.wait_until_healthy()
            time.sleep(2)
        log_step(f"awaits_accept_clock: {[node.get('awaits_accept_clock', False) for node in fleet.get_status()['nodes']]}")
        require_setup(fleet.send_until_definite(fleet.node_ids, "PUT", "/v1/kv/token?ttl=1s", b"1")[0] == 200, "the put has failed")
        time.sleep(WAIT_S)
        status = fleet.send_until_definite(fleet.node_ids, "GET", "/v1/kv/token")[0]
        require_setup(status in (200, 404), f"the get has the status {status}")
        return status == 200, f"expected the status 404 {WAIT_S} s after a put with a TTL of 1 s, got {status}"


run_main(main)
