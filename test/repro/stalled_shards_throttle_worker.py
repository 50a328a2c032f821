"""Shards that cannot flush fill their worker's memtable budget, which throttles its other shards.

A file size limit of 1 MiB fails the flushes of shards 1 to 3, which get large values until they are throttled.
Expected: 200 small puts to shard 4 succeed, and do not each wait for a flush. --control stalls only shard 1.
"""
import itertools
import os
import re
import resource

from cluster import format_path
from known_fleet import IS_CONTROL, Fleet, require_setup, run_main
from storage_common import find_partition_key

FLAGS = ["--cpus", "2", "--workers", "1", "--memory-budget", "512MiB", "--memtable-budget", "24MiB",
         "--log-segment-size", "512KiB", "--log-replay-budget", "1GiB"]


def main():
    with Fleet(1, FLAGS) as fleet:
        fleet.create_cluster(shard_count=4, replica_count=1)
        resource.prlimit(fleet.processes[1].pid, resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))
        indexes = itertools.count()

        def put_value(shard: int, size: int) -> bool:
            key = f"{{{find_partition_key(shard, 4)}}}/{next(indexes)}"
            return fleet.send_request(1, "PUT", format_path("kv", key), os.urandom(size))[0] == 200

        open_shards = [1] if IS_CONTROL else [1, 2, 3]
        for _ in range(1000):
            open_shards = [shard for shard in open_shards if put_value(shard, 64 << 10)]
        require_setup(not open_shards and "flush failed" in fleet.read_log(1), f"shards {open_shards} are not stalled")
        put_count = next((index for index in range(200) if not put_value(4, 100)), 200)
        flush_count = int(re.search(rb"\nonelog_flushes_total (\d+)", fleet.send_request(1, "GET", "/metrics")[1])[1])
        return put_count < 200 or flush_count > 100, f"expected 200 puts to the intact shard with at most 100 flushes, got {put_count} with {flush_count}"


run_main(main)
