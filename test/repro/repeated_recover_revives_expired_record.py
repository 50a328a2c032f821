"""A `recover` that replaces a serving copy does not wait for due expiries, so a record returns until its delayed expiry.

The survivors lack the lease, and the backup lacks the entry of its expiry.
Expected: the lease stays absent. With --control, the first `recover` has the backup too.
"""
import shutil

from known_fleet import IS_CONTROL, Fleet, require_setup, run_main, wait_for_setup

LOST_IDS, SURVIVOR_IDS = [3, 4, 5], [1, 2]


def run_checked(fleet, node_ids, *arguments):
    result = fleet.run_command(*arguments, node_ids=node_ids)
    require_setup(result.returncode == 0, f"{arguments} exited {result.returncode}: {result.stderr[-200:]}")


def main():
    with Fleet(5) as fleet:
        fleet.create_cluster(shard_count=1)
        fleet.kill_nodes(SURVIVOR_IDS)
        require_setup(fleet.send_until_definite(LOST_IDS, "PUT", "/v1/kv/lease?ttl=8s", "1")[0] == 200, "the put failed")
        run_checked(fleet, LOST_IDS, "backup", fleet.get_path("backup"))
        wait_for_setup(lambda: fleet.read_counter(LOST_IDS, "lease") == 0, 15, "the lease exists")
        fleet.kill_nodes(LOST_IDS)
        for node_id in LOST_IDS:
            shutil.rmtree(fleet.get_path(node_id))
        fleet.start_nodes(fleet.node_ids)
        arguments = ["recover", "--accept-data-loss"]
        if not IS_CONTROL:
            run_checked(fleet, SURVIVOR_IDS, *arguments)
        run_checked(fleet, SURVIVOR_IDS, *arguments, "--backup", fleet.get_path("backup"))
        value = fleet.read_counter(SURVIVOR_IDS, "lease")
        require_setup(value is not None, "the read was refused")
        return value != 0, f"expected the lease to stay absent, got {'its value' if value else 'no record'}"


run_main(main)
