"""Promise: damage is repaired without an operator while every record has an intact copy.

All five nodes crash. On each of three, bits flip: in two sectors of a different, long committed frame of the unsealed log segment.
Expected: the balance is readable within 40 s. --control flips the bits on two nodes.
"""
import time

from known_fleet import IS_CONTROL, Fleet, log_step, run_main
from known_log import HEADER_SIZE, flip_bit, list_frames


def main():
    with Fleet() as fleet:
        fleet.create_cluster()
        for _ in range(30):
            acknowledged = fleet.increment_key(fleet.node_ids, "balance")
            time.sleep(0.02)
        time.sleep(1)
        fleet.kill_nodes(fleet.node_ids)
        for node_id in [1, 2] if IS_CONTROL else [1, 2, 3]:
            _, path, offset, payload = [frame for frame in list_frames(fleet.get_path(node_id)) if b"balance" in frame[3]][5 * node_id]
            for distance in (0, 1000):
                flip_bit(path, offset + HEADER_SIZE + len(payload) // 2 + distance)
        fleet.start_nodes(fleet.node_ids)
        value = fleet.read_counter(fleet.node_ids, "balance", 40)
        status = fleet.get_status()
        log_step(f"states {[node['state'] for node in status.get('nodes', [])]}; leaderless shards {status.get('leaderless_shards')}")
        return value != acknowledged, f"expected balance {acknowledged}, got {'no answer for 40 s' if value is None else value}"


run_main(main)
