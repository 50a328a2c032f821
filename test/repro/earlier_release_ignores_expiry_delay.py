"""A stale read on release 651ab25 ignores the expiry delay of `recover`, so a record returns in a later read.

Expected: the lease stays absent. With --control, the new nodes run this release.
"""
import shutil
import time

from cluster import BINARY, build_release
from known_fleet import IS_CONTROL, Fleet, require_setup, run_main, wait_for_setup

LOST_IDS, SURVIVOR_IDS = [3, 4, 5], [1, 2]


def main():
    binary = BINARY if IS_CONTROL else build_release("651ab25")
    with Fleet(5) as fleet:
        fleet.create_cluster(shard_count=1)
        require_setup(fleet.send_until_definite(fleet.node_ids, "PUT", "/v1/kv/lease?ttl=25s", "1")[0] == 200, "the put failed")
        time.sleep(1)
        fleet.kill_nodes(LOST_IDS)
        result = fleet.run_command("recover", "--lost-nodes", "3,4,5", "--accept-data-loss", node_ids=SURVIVOR_IDS)
        require_setup(result.returncode == 0, f"recover exited {result.returncode}: {result.stderr[-200:]}")
        for node_id in LOST_IDS:
            shutil.rmtree(fleet.get_path(node_id))
        fleet.start_nodes(LOST_IDS, binary)
        fleet.wait_until_healthy()
        fleet.kill_nodes(LOST_IDS[:2])
        wait_for_setup(lambda: fleet.send_request(LOST_IDS[2], "GET", "/v1/kv/lease?consistency=stale")[0] == 404, 45, "the lease exists")
        value = fleet.read_counter(SURVIVOR_IDS, "lease")
        require_setup(value is not None, "the read was refused")
        return value != 0, f"expected the lease to stay absent, got {'its value' if value else 'no record'}"


run_main(main)
