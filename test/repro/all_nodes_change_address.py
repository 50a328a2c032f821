"""Intact nodes take part again after a restart at new addresses and `node set-address`.

All three nodes restart at new addresses at once. With --single, the cluster has one node.
Expected: the cluster becomes healthy and has its data. --control keeps the addresses.
"""
import sys

from known_fleet import IS_CONTROL, Fleet, poll_until, run_main


def main():
    with Fleet(1 if "--single" in sys.argv else 3) as fleet:
        fleet.create_cluster(replica_count=len(fleet.node_ids))
        acknowledged = fleet.increment_key(fleet.node_ids, "balance", 5)
        fleet.kill_nodes(fleet.node_ids)
        if not IS_CONTROL:
            fleet.base_port += 3 * len(fleet.node_ids)
        fleet.start_nodes(fleet.node_ids)
        statuses = [fleet.run_command("node", "set-address", str(node_id), fleet.get_address(node_id), "--timeout", "5s").returncode for node_id in fleet.node_ids]
        is_healthy = poll_until(fleet.is_healthy, 10) and fleet.read_counter(fleet.node_ids, "balance") == acknowledged
        return not is_healthy, f"expected a healthy cluster, got {'one' if is_healthy else 'none'}; set-address exited with {statuses}"


run_main(main)
