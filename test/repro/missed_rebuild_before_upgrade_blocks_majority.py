"""Promises B5 and O20: a restarted replica rejoins within 30 s, and a rolling upgrade keeps serving.

Five nodes run the release of format version 4. R stops for its upgrade. X then gets an empty disk and is
rebuilt. D and E fail, and R starts with the tested binary. Three of five voters run with current disks, and no machine has rebooted.
--all also upgrades the four other nodes before D and E fail. --control starts R with the earlier release.
"""
import shutil
import sys
import time

from cluster import build_release
from known_fleet import IS_CONTROL, Fleet, log_step, run_main, wait_for_setup

EARLIER_BINARY = build_release("651ab25")


def main():
    with Fleet(5) as fleet:
        fleet.start_nodes(fleet.node_ids, EARLIER_BINARY)
        fleet.create_cluster(shard_count=1, replica_count=5)
        restarted_id, rebuilt_id, remaining_id, *failed_ids = fleet.node_ids
        tested_binary = EARLIER_BINARY if IS_CONTROL else None
        fleet.kill_nodes([restarted_id, rebuilt_id])
        shutil.rmtree(fleet.get_path(rebuilt_id))
        fleet.start_node(rebuilt_id, binary=EARLIER_BINARY)
        wait_for_setup(lambda: fleet.send_request(rebuilt_id, "GET", "/readyz")[0] == 200, 40, "X was not rebuilt")
        time.sleep(3)
        for node_id in fleet.node_ids[1:] * ("--all" in sys.argv):
            fleet.kill_nodes([node_id])
            fleet.start_node(node_id, binary=tested_binary)
            wait_for_setup(lambda: fleet.send_request(node_id, "GET", "/readyz")[0] == 200, 40, f"node {node_id} is not ready")
            time.sleep(1)
        acknowledged = fleet.increment_key([remaining_id], "balance", 5)
        fleet.kill_nodes(failed_ids)
        fleet.start_node(restarted_id, binary=tested_binary)
        value = fleet.read_counter([remaining_id], "balance", 35)
        if value is None:
            log_step(fleet.run_command("status").stdout)
        return value != acknowledged, f"expected balance {acknowledged} within 35 s, got {'a refusal' if value is None else value}"


run_main(main)
