"""Promise (docs/operations.md, Automatic repair): an emptied node is rebuilt automatically. "Repair needs a
majority of the shard and of the metadata group", and both have one.

All packets between the leader of the data shards and one other node are dropped. That node then gets an empty disk.

Needs root: see leads_network.py. --control cuts the link between that node and a follower instead.
"""
import time

from leads_fleet import poll_until, require_setup, run_main
from leads_network import NetworkFleet

OBSERVATION_S, SHARD_COUNT = 60, 8


def main(is_control: bool) -> int:
    with NetworkFleet(5) as fleet:
        fleet.initialize_cluster(SHARD_COUNT, 5)
        time.sleep(3)
        controller, leader = (fleet.nodes[shard["leader_node_id"] - 1] for shard in fleet.get_status()["shards"][:2])
        require_setup(controller is not leader, "one node leads the metadata group and the data shards")
        follower, emptied = [node for node in fleet.nodes if node not in (controller, leader)][-2:]
        fleet.cut_link(emptied, follower if is_control else leader)
        time.sleep(2)
        emptied.erase_disk()
        fleet.start_nodes([emptied])

        def count_replicas() -> int:
            return fleet.get_status()["nodes"][fleet.nodes.index(emptied)].get("replica_count", 0)

        start = time.monotonic()
        is_rebuilt = poll_until(lambda: count_replicas() == SHARD_COUNT + 1, OBSERVATION_S, 0.5)
        duration, replica_count = time.monotonic() - start, count_replicas()
    print(f"expected: {SHARD_COUNT + 1} replicas on the emptied node; got: {replica_count} after {duration:.1f} s")
    return 0 if is_rebuilt else 1


run_main(main)
