"""Nine shards that cannot flush stop the writes of every other shard, although they hold a fraction of both budgets.

A file size limit of 1 MiB fails the flushes of nine of 16 shards, which have 1.25 MiB each. Shard 16 overwrites one key until the log has grown by three replay budgets.
Expected: every put to shard 16 succeeds. --control stalls eight shards.
"""
import os
import resource

from cluster import format_path
from known_fleet import IS_CONTROL, Fleet, require_setup, run_main
from partition_keys import find_partition_key

FLAGS = ["--cpus", "2", "--workers", "1", "--memory-budget", "1GiB", "--memtable-budget", "128MiB",
         "--log-segment-size", "512KiB", "--log-replay-budget", "64MiB"]
SHARD_COUNT, VALUE_SIZE, PUT_COUNT = 16, 64 << 10, 3000


def main():
    with Fleet(1, FLAGS) as fleet:
        fleet.create_cluster(shard_count=SHARD_COUNT, replica_count=1)
        resource.prlimit(fleet.processes[1].pid, resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))

        def put_value(shard: int, index: int, size: int = VALUE_SIZE):
            key = f"{{{find_partition_key(shard, SHARD_COUNT)}}}/{index}"
            return fleet.send_request(1, "PUT", format_path("kv", key) + "?timeout=15s", os.urandom(size), timeout_s=20)

        for index in range(80):
            for shard in range(1, 9 if IS_CONTROL else 10):
                require_setup(put_value(shard, index, 16 << 10)[0] == 200, f"a put to shard {shard} failed")
        for put_count in range(PUT_COUNT):
            if (reply := put_value(SHARD_COUNT, 0))[0] != 200:
                return True, f"expected {PUT_COUNT} puts to the intact shard, got {put_count} and then status {reply[0]} after 15 s: {reply[1][:160]}"
        require_setup("flush failed" in fleet.read_log(1), "no flush has failed")
        return False, f"expected {PUT_COUNT} puts to the intact shard, got {PUT_COUNT}"


run_main(main)
