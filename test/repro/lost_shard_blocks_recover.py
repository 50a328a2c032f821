"""recover must recover the shards that have a surviving replica, although another shard has none and no backup exists.

With --control, every shard has a survivor.
"""
import sys

from fleet_nodes import Fleet, poll_until, require_setup

with Fleet() as fleet:
    servers = [fleet.create_server().start_process() for _ in range(6)]
    fleet.initialize_cluster(servers, 8, 3)
    placements = [set(shard["placement"]) for shard in fleet.get_status()["shards"][1:]]
    other_ids = sorted({1, 2, 3, 4, 5, 6} - placements[0])
    require_setup(set(other_ids) in placements, f"expected two copysets, got {placements}")
    lost_ids = sorted(placements[0])[:2 if "--control" in sys.argv else 3] + other_ids[:2]
    for node_id in lost_ids:
        servers[node_id - 1].stop_process()
    result = fleet.run_command("recover", "--lost-nodes", ",".join(map(str, lost_ids)), "--accept-data-loss", "--discard-damaged")
    print(result.stderr[-200:])
    shard_id = placements.index(set(other_ids)) + 1
    if not poll_until(lambda: shard_id not in (fleet.get_status().get("leaderless_shards") or []), 15):
        print(f"shard {shard_id} has an intact replica on node {other_ids[2]}, but cannot be recovered")
        sys.exit(1)
