"""Promise (docs/operations.md, Automatic repair): a dead node that returns erases its removed replicas and takes shards again,
and the controller calls a node that it cannot reach through another one.

Six nodes, five replicas. One node is down until it is dead and replaced. It returns with one cut link, that to the controller. Then
another node fails for good. Expected: the returned node becomes active and replaces it. --control cuts no link. Needs root: see leads_network.py.
"""
import time

from leads_fleet import poll_until, require_setup, run_main
from leads_network import NetworkFleet

OBSERVATION_S = 45


def main(is_control: bool) -> int:
    with NetworkFleet(6, ["--replacement-delay", "10s"]) as fleet:
        def list_shards(node_id: int) -> list:
            return [shard["id"] for shard in fleet.get_status()["shards"] if node_id in shard["voters"]]

        fleet.initialize_cluster(12, 5)
        time.sleep(3)
        metadata = fleet.get_status()["shards"][0]
        controller_id = metadata["leader_node_id"]
        returned_id = next(node_id for node_id in range(1, 7) if node_id not in metadata["voters"])
        failed_id = next(node_id for node_id in metadata["voters"] if node_id != controller_id)
        returned = fleet.nodes[returned_id - 1]
        returned.stop_process()
        require_setup(poll_until(lambda: not list_shards(returned_id), 60, 1), f"node {returned_id} was not replaced")
        if not is_control:
            fleet.cut_link(returned, fleet.nodes[controller_id - 1])
        fleet.start_nodes([returned])
        time.sleep(5)
        fleet.nodes[failed_id - 1].stop_process()
        poll_until(lambda: not list_shards(failed_id), OBSERVATION_S, 2)
        print(fleet.run_command("status").stdout)
        degraded_count, voter_count = len(list_shards(failed_id)), len(list_shards(returned_id))
    print(f"expected: node {returned_id} replaces node {failed_id} within {OBSERVATION_S} s; got: it votes in {voter_count} shards, and {degraded_count} shards lack a replica")
    return int(voter_count == 0)


run_main(main)
