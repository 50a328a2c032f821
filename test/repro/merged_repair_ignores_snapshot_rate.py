"""A repair that merges the pages of damaged replicas ignores --snapshot-rate.

Three replicas of a shard of 5 MB have one flipped bit each, in overlapping blocks of different flushes.
Expected: no repair receives more than twice --snapshot-rate. --control leaves one replica intact.
"""
import os
import re
import time

from cluster import format_path
from leads_fleet import Fleet, poll_until, require_setup, run_main
from partition_keys import find_partition_key
from table_damage import find_value, flip_bit_in_value

SHARD_COUNT, TIMEOUT_S, SNAPSHOT_RATE = 8, 50, 256 << 10
# The first value may be in a compacted table, and the last one's table has the applied state. Both stay intact.
SEPARATE_VALUE_COUNT, MAX_FLUSH_COUNT = 5, 20


def main(is_control: bool) -> int:
    with Fleet(3, ["--workers", "1", "--snapshot-rate", str(SNAPSHOT_RATE)]) as fleet:
        def put_value(key: str, value: bytes) -> None:
            status = fleet.send_until_definite("PUT", format_path("kv", key), value)[0]
            require_setup(status == 200, f"put {key}: status {status}")

        def flush_value(value: bytes) -> bool:
            for shard in range(2, SHARD_COUNT + 1):
                put_value(find_partition_key(shard, SHARD_COUNT), os.urandom(200_000))
            return all(find_value(node, value) for node in fleet.nodes)

        def are_in_separate_tables(values: list) -> bool:
            paths = [path for node in fleet.nodes for value in values for path, _ in find_value(node, value)]
            return len(paths) == len(set(paths)) == SEPARATE_VALUE_COUNT * len(fleet.nodes)

        def list_repair_rates() -> list:
            rates = []
            for node in fleet.nodes:
                with open(node.data_directory + ".log") as log:
                    for size, duration, unit in re.findall(r"received_bytes=(\d+) duration=([\d.]+)(m?s)", log.read()):
                        rates.append(int(int(size) / float(duration) * (1000 if unit == "ms" else 1)))
            return rates

        fleet.initialize_cluster(SHARD_COUNT, 3)
        prefix = "{%s}/" % find_partition_key(1, SHARD_COUNT)
        for index in range(25):
            put_value(f"{prefix}m{index}", os.urandom(200_000))
        values = []
        # A compacted table has no range of log indexes, so its damage can block the repair, which is another known issue.
        for index in range(MAX_FLUSH_COUNT):
            values = [*values, os.urandom(100)][-SEPARATE_VALUE_COUNT:]
            put_value(f"{prefix}a{index}", b"value")
            put_value(f"{prefix}z{index}", values[-1])
            require_setup(poll_until(lambda: flush_value(values[-1]), 25, 0.01), f"value {index} is not flushed")
            if are_in_separate_tables(values):
                break
        for node in fleet.nodes:
            node.stop_process()
        require_setup(are_in_separate_tables(values), "a compaction has merged the tables of the values")
        for index, node in enumerate(fleet.nodes):
            if index > 0 or not is_control:
                flip_bit_in_value(node, values[index + 1])
        fleet.start_nodes(fleet.nodes)
        time.sleep(3)
        # verify reads every table, so each node finds its damage.
        fleet.run_command("verify", "--timeout", "2s")
        require_setup(poll_until(list_repair_rates, TIMEOUT_S), "no replica was repaired")
        rate = max(list_repair_rates())
    print(f"expected: a repair receives about {SNAPSHOT_RATE} bytes/s; got: {rate}")
    return int(rate > 2 * SNAPSHOT_RATE)


run_main(main)
