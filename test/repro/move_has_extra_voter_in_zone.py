"""A shard with three replicas in three zones survives the loss of one zone, also while it moves.

Three nodes are added, and the zone in which a shard has two of its four voters is killed.
Expected: every shard has a leader. --control kills a zone after the moves.
"""
import time

from fleet_nodes import Fleet, poll_until, require_setup
from known_fleet import IS_CONTROL, run_main


def main():
    with Fleet() as fleet:
        fleet.initialize_cluster([fleet.create_server(zone).start_process() for zone in "abc"], shard_count=32, replica_count=3)
        endpoints = fleet.get_endpoints()
        added = [fleet.create_server(zone).start_process().client_address for zone in "abc"]
        require_setup(fleet.run_command("node", "add", *added, *([] if IS_CONTROL else ["--no-wait"]), endpoints=endpoints).returncode == 0, "node add")

        def find_doubled_zones() -> list[str]:
            zones = [[fleet.servers[node_id - 1].zone for node_id in shard["voters"]] for shard in fleet.get_status().get("shards", [])[1:]]
            return [max(listed, key=listed.count) for listed in zones if len(listed) == 4]

        zones, deadline = ["a"] if IS_CONTROL else [], time.monotonic() + 20
        while not zones and time.monotonic() < deadline:
            zones = find_doubled_zones()
        require_setup(zones, "no shard had four voters")
        lost_servers = [server for server in fleet.servers if server.zone == max(zones, key=zones.count)]
        for server in lost_servers:
            server.process.kill()
        for server in lost_servers:
            server.stop_process()
        time.sleep(2)
        poll_until(lambda: fleet.get_status().get("all_shards_have_leader"), 10)
        leaderless_ids = fleet.get_status()["leaderless_shards"]
        return bool(leaderless_ids), f"expected no shard without a leader, got {leaderless_ids}"


run_main(main)
