"""recover --backup --discard-damaged must restore the shards with an intact backup file, although another shard has no intact copy.

With --control, no file is damaged.
"""
import os
import sys

from fleet_nodes import Fleet, poll_until, require_setup

with Fleet() as fleet:
    servers = [fleet.create_server().start_process() for _ in range(6)]
    fleet.initialize_cluster(servers, 8, 3)
    placements = [set(shard["placement"]) for shard in fleet.get_status()["shards"]]
    lost_ids = sorted(placements[1])
    lost_shard_ids = [index for index in range(1, 9) if placements[index] == placements[1]]
    require_setup(len(lost_shard_ids) > 1, f"expected several shards on one copyset, got {placements}")
    for index in range(40):
        require_setup(poll_until(lambda: servers[0].send_request("PUT", f"/v1/kv/key{index}", b"value")[0] == 200, 20), "put failed")
    backup_directory = os.path.join(fleet.directory, "backup")
    result = fleet.run_command("backup", backup_directory)
    require_setup(result.returncode == 0, "backup: " + result.stderr)
    if "--control" not in sys.argv:
        name = min(name for name in os.listdir(backup_directory) if name != "MANIFEST")
        with open(os.path.join(backup_directory, name), "r+b") as file:
            file.seek(-20, os.SEEK_END)
            value = file.read(1)[0]
            file.seek(-20, os.SEEK_END)
            file.write(bytes([value ^ 1]))
    for node_id in lost_ids:
        servers[node_id - 1].stop_process()
    result = fleet.run_command("recover", "--lost-nodes", ",".join(map(str, lost_ids)), "--accept-data-loss", "--discard-damaged", "--backup", backup_directory)
    print(result.returncode, result.stderr[-300:])
    if not poll_until(lambda: not set(lost_shard_ids[1:]) & set(fleet.get_status().get("leaderless_shards") or []), 15):
        print(f"shards {lost_shard_ids[1:]} have intact backup files, but are not recovered; leaderless:", fleet.get_status().get("leaderless_shards"))
        sys.exit(1)
