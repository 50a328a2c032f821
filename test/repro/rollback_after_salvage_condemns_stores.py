"""Promise: a rollback within one format version keeps every intact shard.

One bit flips in the block with the applied state of shard 4, on each of three replicas, or with --single on the only one. Writes to the
other shards make the nodes salvage that table. The nodes then run release 651ab25, and this release again.
Expected: the seven other shards serve their records after each step. --control restarts this release instead, and --no-salvage omits the writes.
"""
import os
import signal
import sys
import time

from cluster import BINARY, build_release, format_path
from leads_fleet import Fleet, poll_until, require_setup, run_main
from partition_keys import find_partition_key
from table_damage import find_value, flip_bit_in_value

SHARD_COUNT, NODE_COUNT = 8, 1 if "--single" in sys.argv else 3
DAMAGED_SHARD, OTHER_SHARDS = 4, (1, 2, 3, 5, 6, 7, 8)


def read_log(node) -> str:
    with open(node.data_directory + ".log") as log:
        return log.read()


def main(is_control: bool) -> int:
    earlier_binary = BINARY if is_control else build_release("651ab25")
    prefixes = {shard: "{%s}/" % find_partition_key(shard, SHARD_COUNT) for shard in range(1, SHARD_COUNT + 1)}
    with Fleet(NODE_COUNT, ["--workers", "1", "--log-replay-budget", "4MiB", "--memtable-budget", "4MiB"]) as fleet:
        records = {}

        def put_value(key: str, value: bytes) -> None:
            status = fleet.send_until_definite("PUT", format_path("kv", key), value)[0]
            require_setup(status == 200, f"put {key}: status {status}")
            records[key] = value

        def flush_value(value: bytes) -> bool:
            for shard in OTHER_SHARDS:
                put_value(prefixes[shard], os.urandom(16384))
            return all(find_value(node, value) for node in fleet.nodes)

        def count_readable_shards() -> int:
            deadline = time.monotonic() + 12
            return sum(fleet.send_until_definite("GET", format_path("kv", prefixes[shard]) + "?timeout=1s", timeout_s=deadline - time.monotonic())[1]
                       == records[prefixes[shard]] for shard in OTHER_SHARDS)

        fleet.initialize_cluster(SHARD_COUNT, NODE_COUNT)
        time.sleep(3)
        for index in range(4):
            value = os.urandom(100)
            put_value(prefixes[DAMAGED_SHARD] + str(index), value)
            require_setup(poll_until(lambda: flush_value(value), 25, 0.01), f"record {index} is not flushed")
        time.sleep(1)
        for node in fleet.nodes:
            node.stop_process()
        for node in fleet.nodes:
            flip_bit_in_value(node, value)
        fleet.start_nodes(fleet.nodes)
        for index in range(0 if "--no-salvage" in sys.argv else 3001):
            put_value(prefixes[OTHER_SHARDS[index % len(OTHER_SHARDS)]] + os.urandom(4).hex(), os.urandom(65536))
            if index % 50 == 0 and all("removed a damaged table" in read_log(node) for node in fleet.nodes):
                break
            require_setup(index < 3000, "no salvage after 3000 puts")
        shard_counts = []
        for binary in (earlier_binary, BINARY):
            for node in fleet.nodes:
                node.stop_process(signal.SIGTERM)
                node.binary = binary
            fleet.start_nodes(fleet.nodes)
            shard_counts.append(count_readable_shards())
            print(fleet.run_command("status", "--timeout", "2s").stdout, flush=True)
    print(f"expected: 7 readable shards after the rollback and after the next upgrade; got: {shard_counts[0]} and {shard_counts[1]}")
    return int(shard_counts != [7, 7])


run_main(main)
