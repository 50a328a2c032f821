"""After an upgrade of all nodes at once from 992f56b7, accept-clock deletes the records whose TTLs that release has started too early.

Five nodes run 992f56b7. All but one are off for 16 minutes, and start while that one is unreachable.
accept-clock refuses until they are upgraded. No upgraded node has seen that release, so it then runs without the wait that it has advised.
With --control, all nodes run this release. Only the child processes' clocks are shifted, in their private copies of the vDSO. That needs x86-64 Linux.
"""
import signal
import time

from cluster import BINARY, build_release
from known_fleet import IS_CONTROL, log_step, require_setup, run_main, wait_for_setup
from shifted_clocks import ShiftedClockFleet

OUTAGE_S, KEY_COUNT, SURVIVOR_ID = 960, 60, 5


def main() -> tuple[bool, str]:
    previous_binary = BINARY if IS_CONTROL else build_release("992f56b7")
    with ShiftedClockFleet(5, binary=previous_binary) as fleet:
        assert isinstance(fleet, ShiftedClockFleet)
        fleet.last_clock_id = time.CLOCK_MONOTONIC
        fleet.create_cluster(shard_count=10, replica_count=3)
        fleet.binary = BINARY
        stopped_ids = [node_id for node_id in fleet.node_ids if node_id != SURVIVOR_ID]
        fleet.kill_nodes(stopped_ids)
        fleet.remove_markers(stopped_ids)
        fleet.send_signal([SURVIVOR_ID], signal.SIGSTOP)
        fleet.set_clock_offset(OUTAGE_S)
        for node_id in stopped_ids:
            fleet.start_node(node_id, binary=previous_binary)
        wait_for_setup(lambda: fleet.send_request(1, "PUT", f"/v1/kv/{time.monotonic()}", b"1")[0] == 200, 60, "the four nodes do not serve")
        time.sleep(3)
        fleet.send_signal([SURVIVOR_ID], signal.SIGCONT)
        fleet.wait_until_healthy()
        time.sleep(10)
        log_step(f"awaits_accept_clock: {[node.get('awaits_accept_clock', False) for node in fleet.get_status()['nodes']]}")
        require_setup("accept-clock" in fleet.run_command("status").stdout, "status does not name accept-clock")
        paths = [f"/v1/kv/token{index}" for index in range(KEY_COUNT)]
        require_setup(all(fleet.send_until_definite([1], "PUT", path + "?ttl=10m", b"1")[0] == 200 for path in paths), "a put has failed")
        if not IS_CONTROL:
            require_setup("wait for your longest TTL" in fleet.run_command("accept-clock").stderr, "accept-clock has not refused")
        fleet.kill_nodes(fleet.node_ids, signal.SIGTERM)
        for node_id in fleet.node_ids:
            fleet.start_node(node_id)
        fleet.wait_until_healthy()
        fleet.run_command("accept-clock")
        time.sleep(3)
        absent_count = sum(fleet.send_until_definite([1], "GET", path)[0] == 404 for path in paths)
        return absent_count > 0, f"expected 0 of {KEY_COUNT} records with a TTL of 10 min to be absent after accept-clock, got {absent_count}"


run_main(main)
