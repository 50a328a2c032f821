"""A lower replica count keeps the damaged replica of an earlier release, whose block cache hides the damage.

Node 3 runs 504bdeb, and gets a flipped bit in a record of each shard. Expected: every record is readable after
`set-replicas 1` and a restart. --control runs this release on all nodes.
"""
import os
import time

from cluster import build_release, format_path
from leads_fleet import Fleet, poll_until, require_setup, run_main
from partition_keys import find_partition_key
from table_damage import find_value, flip_bit_in_value

SHARD_COUNT = 6


def main(is_control: bool) -> int:
    with Fleet(2, ["--workers", "1", "--log-replay-budget", "4MiB"]) as fleet:
        def put_value(key: str, value: bytes) -> None:
            status = fleet.send_until_definite("PUT", format_path("kv", key), value)[0]
            require_setup(status == 200, f"put {key}: status {status}")

        def flush_records() -> bool:
            for prefix in prefixes:
                put_value(prefix + "padding", os.urandom(65536))
            return all(find_value(damaged_node, value) for value in records.values())

        current_binary = fleet.binary
        if not is_control:
            fleet.binary = build_release("504bdeb")
        damaged_node, = fleet.add_nodes(1)
        fleet.binary = current_binary
        fleet.initialize_cluster(SHARD_COUNT, 3)
        prefixes = ["{%s}/" % find_partition_key(shard, SHARD_COUNT) for shard in range(1, SHARD_COUNT + 1)]
        records = {prefix + "payment": os.urandom(100) for prefix in prefixes}
        for key, value in records.items():
            put_value(key, value)
        require_setup(poll_until(flush_records, 25, 0.01), "the records are not flushed")
        time.sleep(2)
        for key, value in records.items():
            reply = damaged_node.send_request("GET", format_path("kv", key) + "?consistency=follower")
            require_setup(reply[:2] == (200, value), f"get {key}: status {reply[0]}")
        for value in records.values():
            flip_bit_in_value(damaged_node, value)
        fleet.require_command("set-replicas", "1")
        # Each node keeps a replica of the metadata group.
        poll_until(lambda: sum(node["replica_count"] for node in fleet.get_status()["nodes"]) <= SHARD_COUNT + len(fleet.nodes), 40, 0.5)
        for node in fleet.nodes:
            node.stop_process()
        fleet.start_nodes(fleet.nodes)
        fleet.wait_healthy(10)
        failed_count = sum(fleet.send_until_definite("GET", format_path("kv", key), timeout_s=3)[:2] != (200, value) for key, value in records.items())
        print(f"expected: 0 of {len(records)} records are unreadable; actual: {failed_count}")
        return int(failed_count > 0)


run_main(main)
