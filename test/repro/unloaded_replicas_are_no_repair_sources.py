"""A replica that cannot load its applied state is no source for the repair of another one.

Three replicas get one flipped bit each, in different blocks: node 1 in a record of an old table, nodes 2 and 3 in the block with the
applied state. Each record and the state have an intact copy. Expected: all are repaired. --control flips no bit on node 1.
"""
import os
import time

from cluster import format_path
from leads_fleet import Fleet, poll_until, require_setup, run_main
from partition_keys import find_partition_key
from table_damage import find_value, flip_bit_in_value

SHARD_COUNT, TIMEOUT_S = 8, 40


def main(is_control: bool) -> int:
    with Fleet(3, ["--workers", "1", "--log-replay-budget", "4MiB"]) as fleet:
        def put_value(key: str, value: bytes) -> None:
            status = fleet.send_until_definite("PUT", format_path("kv", key), value)[0]
            require_setup(status == 200, f"put {key}: status {status}")

        def flush_value(value: bytes) -> bool:
            for shard in range(2, SHARD_COUNT + 1):
                put_value(find_partition_key(shard, SHARD_COUNT), os.urandom(16384))
            return all(find_value(node, value) for node in fleet.nodes)

        fleet.initialize_cluster(SHARD_COUNT, 3)
        time.sleep(3)
        prefix = "{%s}/" % find_partition_key(1, SHARD_COUNT)
        records = {prefix + "old": os.urandom(100), prefix + "new": os.urandom(100)}
        for key, value in records.items():
            put_value(key, value)
            require_setup(poll_until(lambda: flush_value(value), 25, 0.01), f"{key} is not flushed")
        time.sleep(1)
        for node in fleet.nodes:
            node.stop_process()
        if not is_control:
            flip_bit_in_value(fleet.nodes[0], records[prefix + "old"])
        for node in fleet.nodes[1:]:
            flip_bit_in_value(node, records[prefix + "new"])
        fleet.start_nodes(fleet.nodes)
        time.sleep(3)
        fleet.wait_healthy(TIMEOUT_S)
        print(fleet.run_command("status").stdout)
        failed_count = sum(fleet.nodes[0].send_request("GET", format_path("kv", key))[:2] != (200, value) for key, value in records.items())
        damaged_count = len(fleet.get_status()["damaged_replicas"])
    print(f"expected: 0 damaged replicas and 0 failed gets after {TIMEOUT_S} s; got: {damaged_count} and {failed_count}")
    return int(bool(damaged_count or failed_count))


run_main(main)
