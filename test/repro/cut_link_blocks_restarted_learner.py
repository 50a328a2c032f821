"""Promise (docs/operate/fleet.md): the replicas of a drained node are replaced.

Four nodes with three replicas restart. One voter of a shard stops and is drained, and the link from another one to the fourth node is cut.
--control cuts no link. Needs root: see leads_network.py.
"""
import time

from leads_fleet import poll_until, require_setup, run_main
from leads_network import NetworkFleet

OBSERVATION_S = 20


def main(is_control: bool) -> int:
    with NetworkFleet(4) as fleet:
        def list_short_shards() -> list:
            return [shard["id"] for shard in fleet.get_status()["shards"] if len(set(shard["voters"]) - {stopped_id}) < 3]

        fleet.initialize_cluster(1, 3)
        for node in fleet.nodes:
            node.stop_process()
        fleet.start_nodes(fleet.nodes)
        require_setup(fleet.wait_healthy(), "the cluster is not healthy after the restart")
        voter_ids = fleet.get_status()["shards"][1]["voters"]
        voters, stopped_id = [fleet.nodes[node_id - 1] for node_id in voter_ids], voter_ids[2]
        voters[2].stop_process()
        if not is_control:
            fleet.cut_link(voters[0], next(node for node in fleet.nodes if node not in voters))
        time.sleep(2)
        fleet.require_command("node", "drain", "--no-wait", str(stopped_id))
        poll_until(lambda: not list_short_shards(), OBSERVATION_S, 1)
        short_ids = list_short_shards()
        print(f"waiting learners: {fleet.get_status().get('waiting_learners')}")
    print(f"expected: three running voters in every shard within {OBSERVATION_S} s; got: shards {short_ids} with fewer")
    return 1 if short_ids else 0


run_main(main)
