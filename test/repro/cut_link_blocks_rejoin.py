"""Promise (docs/concepts/guarantees.md, 5): a replica that reaches a majority rejoins within 30 s.

Five nodes, five replicas. All packets between the leader of a data shard and one follower are dropped, and that follower restarts.
It reaches the three other nodes. --control cuts its link to another follower instead. Needs root: see leads_network.py.
"""
import time

from leads_fleet import poll_until, require_setup, run_main
from leads_network import NetworkFleet

MAX_REJOIN_S, OBSERVATION_S = 30, 32


def main(is_control: bool) -> int:
    with NetworkFleet(5) as fleet:
        fleet.initialize_cluster(4, 5)
        fleet.increment_key("balance", 1, {"Idempotency-Key": "credit-1"})
        time.sleep(3)
        leaders = [fleet.nodes[shard["leader_node_id"] - 1] for shard in fleet.get_status()["shards"]]
        followers = [node for node in fleet.nodes if node not in leaders]
        require_setup(len(followers) >= 2, f"{len(followers)} nodes lead no shard, expected at least 2")
        restarted = followers[-1]
        fleet.cut_link(restarted, followers[0] if is_control else leaders[1])
        restarted.stop_process()
        restarted.start_process()
        start_time = time.monotonic()
        is_ready = poll_until(lambda: restarted.send_request("GET", "/readyz")[0] == 200, OBSERVATION_S)
        duration_s = time.monotonic() - start_time
        print("/readyz:", restarted.send_request("GET", "/readyz")[:2])
        print("get through the restarted node:", restarted.send_request("GET", "/v1/kv/balance")[:2])
        print("\n".join(fleet.run_command("status").stdout.splitlines()[:15]))
    print(f"expected readiness within {MAX_REJOIN_S} s, got {'ready' if is_ready else 'not ready'} after {duration_s:.1f} s")
    return 1 if duration_s > MAX_REJOIN_S else 0


run_main(main)
