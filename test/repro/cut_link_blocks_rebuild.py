"""Promise (docs/operations.md, Automatic repair): an emptied node is rebuilt automatically.

Three nodes, three replicas. All packets between the leader of the data shards and one other node are dropped, and that node gets an
empty disk. --follower cuts its link to the follower instead, and --control cuts no link. Needs root: see leads_network.py.
"""
import sys
import time

from leads_fleet import poll_until, require_setup, run_main
from leads_network import NetworkFleet

OBSERVATION_S = 40


def main(is_control: bool) -> int:
    with NetworkFleet(3) as fleet:
        fleet.initialize_cluster(4, 3)
        time.sleep(3)
        controller, leader = (fleet.nodes[shard["leader_node_id"] - 1] for shard in fleet.get_status()["shards"][:2])
        emptied = [node for node in fleet.nodes if node not in (controller, leader)][-1]
        follower = next(node for node in fleet.nodes if node not in (emptied, leader))
        if not is_control:
            fleet.cut_link(emptied, follower if "--follower" in sys.argv else leader)
        time.sleep(2)
        emptied.erase_disk()
        fleet.start_nodes([emptied])
        # The old voter is listed until the controller has noticed the empty disk.
        require_setup(poll_until(lambda: fleet.get_status()["nodes"][fleet.nodes.index(emptied)].get("replica_count"), 20), "the node has got no replica")

        def list_short_shards() -> list:
            return [(shard["voters"], shard.get("learners")) for shard in fleet.get_status()["shards"] if len(shard["voters"]) < 3]

        poll_until(lambda: not list_short_shards(), OBSERVATION_S, 1)
        short_shards = list_short_shards()
        print(f"waiting replicas: {fleet.get_status().get('waiting_replicas')}")
    print(f"expected: three voters in every shard within {OBSERVATION_S} s; got: {len(short_shards)} shards with fewer, (voters, learners) {short_shards[:2]}")
    return 1 if short_shards else 0


run_main(main)
