"""An unloaded replica whose log lacks its last flush is no usable source for a record of a compacted table.

Node 1 gets a flipped bit in an old record that a compaction has rewritten. Nodes 2 and 3 get one in the block with the applied state,
whose only data record has left their logs. Expected: all are repaired. --control leaves that record in the logs.
"""
import os
import time

from cluster import format_path
from leads_fleet import Fleet, poll_until, require_setup, run_main
from partition_keys import find_partition_key
from table_damage import find_value, flip_bit_in_value

SHARD_COUNT, TIMEOUT_S = 8, 30


def main(is_control: bool) -> int:
    with Fleet(3, ["--workers", "1", "--log-replay-budget", "4MiB"]) as fleet:
        def put_value(key: str, value: bytes) -> None:
            status = fleet.send_until_definite("PUT", format_path("kv", key), value)[0]
            require_setup(status == 200, f"put {key}: status {status}")

        def flush_value(value: bytes) -> bool:
            for shard in range(2, SHARD_COUNT + 1):
                put_value(find_partition_key(shard, SHARD_COUNT), os.urandom(16384))
            return all(find_value(node, value) for node in fleet.nodes)

        def store_record(key: str) -> None:
            records[key] = os.urandom(100)
            put_value(key, records[key])
            require_setup(poll_until(lambda: flush_value(records[key]), 25, 0.01), f"{key} is not flushed")

        fleet.initialize_cluster(SHARD_COUNT, 3)
        time.sleep(3)
        prefix, records = "{%s}/" % find_partition_key(1, SHARD_COUNT), {}
        old_key, new_key = prefix + "payment-1", prefix + "payment-2"
        # This value ends the first block of a table, so the block of old_key has no applied state.
        put_value(prefix + "padding", os.urandom(20000))
        store_record(old_key)
        for _ in range(20):
            store_record(new_key)
        store_record(new_key)
        for _ in range(0 if is_control else 3):
            for shard in range(2, SHARD_COUNT + 1):
                put_value(find_partition_key(shard, SHARD_COUNT), os.urandom(500_000))
                put_value(find_partition_key(shard, SHARD_COUNT), os.urandom(500_000))
        time.sleep(1)
        # A restart deletes the obsolete tables.
        for node in fleet.nodes:
            node.stop_process()
        fleet.start_nodes(fleet.nodes)
        require_setup(fleet.wait_healthy(), "status --check failed after the restart")
        for node in fleet.nodes:
            node.stop_process()
        for node in fleet.nodes:
            old_matches, new_matches = (find_value(node, records[key]) for key in (old_key, new_key))
            require_setup(old_matches[0][0] != new_matches[0][0], "both records are in one table, expected two")
            flip_bit_in_value(node, records[old_key if node is fleet.nodes[0] else new_key])
        fleet.start_nodes(fleet.nodes)
        time.sleep(3)
        fleet.wait_healthy(TIMEOUT_S)
        print(fleet.run_command("status").stdout)
        failed_count = sum(fleet.nodes[0].send_request("GET", format_path("kv", key))[:2] != (200, value) for key, value in records.items())
        damaged_count = len(fleet.get_status()["damaged_replicas"])
    print(f"expected: 0 damaged replicas and 0 failed gets after {TIMEOUT_S} s; got: {damaged_count} and {failed_count}")
    return int(bool(damaged_count or failed_count))


run_main(main)
