"""A new client reaches a healthy cluster through any endpoints that include one of its nodes.

Four of seven endpoints are empty nodes that have not been added yet.
Expected: an increment succeeds. --control adds those nodes first.
"""
from known_fleet import IS_CONTROL, Fleet, require_setup, run_main


def main():
    with Fleet(3) as fleet:
        empty_ids = [4, 5, 6, 7]
        fleet.start_nodes(empty_ids)
        fleet.create_cluster(replica_count=3)
        if IS_CONTROL:
            require_setup(fleet.run_command("node", "add", *map(fleet.get_address, empty_ids)).returncode == 0, "node add failed")
        result = fleet.run_command("incr", "balance", "1", node_ids=fleet.node_ids + empty_ids)
        return result.returncode != 0, f"expected exit status 0, got {result.returncode}"


run_main(main)
