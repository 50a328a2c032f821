"""A repair that cannot find the membership version of its log discards the marker.

R stops, misses 50 MiB of writes and the rebuild of X, and gets a flipped bit in each table of the shard. Two other nodes fail,
and R starts on its machine with its current disk. It is repaired, but waits for a comparison. --control flips no bit.
"""
import glob
import os
import shutil
import time

from cluster import format_path
from known_fleet import IS_CONTROL, Fleet, log_step, require_setup, run_main, wait_for_setup
from known_log import flip_bit


def main():
    with Fleet(5) as fleet:
        fleet.create_cluster(shard_count=1, replica_count=5)
        damaged_id, rebuilt_id, remaining_id, *failed_ids = fleet.node_ids
        # An absence that reaches back to the first membership would need no reads.
        fleet.kill_nodes([failed_ids[0]])
        shutil.rmtree(fleet.get_path(failed_ids[0]))
        fleet.start_node(failed_ids[0])
        wait_for_setup(lambda: fleet.send_request(failed_ids[0], "GET", "/readyz")[0] == 200, 40, "the first rebuild has not ended")
        # The log exceeds its replay budget, so the shard flushes.
        for _ in range(80):
            fleet.send_until_definite([remaining_id], "PUT", format_path("kv", "filler"), os.urandom(256 << 10))
        time.sleep(3)
        fleet.kill_nodes([damaged_id])
        for _ in range(200):
            fleet.send_until_definite([remaining_id], "PUT", format_path("kv", "filler"), os.urandom(256 << 10))
        fleet.kill_nodes([rebuilt_id])
        shutil.rmtree(fleet.get_path(rebuilt_id))
        fleet.start_node(rebuilt_id)
        wait_for_setup(lambda: fleet.send_request(rebuilt_id, "GET", "/readyz")[0] == 200, 40, "X was not rebuilt")
        time.sleep(3)
        acknowledged = fleet.increment_key([remaining_id], "balance", 5)
        fleet.kill_nodes(failed_ids)
        table_paths = [path for path in glob.glob(os.path.join(fleet.get_path(damaged_id), "tables", "*.sst")) if os.path.getsize(path) > 256 << 10]
        require_setup(table_paths, "the shard has no table")
        for path in table_paths * (not IS_CONTROL):
            flip_bit(path, 20)
        fleet.start_node(damaged_id)
        value = fleet.read_counter([remaining_id], "balance", 15)
        if value is None:
            log_step(fleet.run_command("status").stdout)
            fleet.run_command("trust-disks", "--accept-data-loss")
            log_step(f"after trust-disks, the balance is {fleet.read_counter([remaining_id], 'balance', 15)}")
        return value != acknowledged, f"expected balance {acknowledged} within 15 s, got {'a refusal' if value is None else value}"


run_main(main)
