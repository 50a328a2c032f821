"""Three nodes are trusted on old copies. They refuse the intact nodes of the other copyset, so a move between the copysets stalls.

With --control, the trusted nodes are rebuilt before the move.
"""
import os
import shutil
import signal
import sys
import time

from known_fleet import Fleet, format_path, require_setup, run_main, wait_for_setup

TRUSTED_IDS, MISSING_IDS, INTACT_IDS = [1, 2, 3], [4, 5], [6, 7, 8, 9, 10]


def replace_node(fleet: Fleet, node_id: int) -> None:
    shutil.rmtree(fleet.get_path(node_id))
    fleet.start_node(node_id)
    wait_for_setup(lambda: fleet.run_command("node", "replace", str(node_id)).returncode == 0, 60, f"node {node_id} is not replaced")


def main() -> tuple[bool, str]:
    with Fleet(10) as fleet:
        fleet.create_cluster(8, 5)
        fleet.send_signal(TRUSTED_IDS, signal.SIGSTOP)
        time.sleep(0.2)
        for node_id in TRUSTED_IDS:
            fleet.copy_directory(node_id, f"copy{node_id}")
        fleet.send_signal(TRUSTED_IDS, signal.SIGCONT)
        for index in range(24):
            fleet.send_until_definite(fleet.node_ids, "PUT", format_path("kv", f"key{index}"), b"lost")
        # The intact nodes store their sightings of the positions that the copies lack.
        time.sleep(5)
        fleet.kill_nodes(fleet.node_ids, signal.SIGTERM)
        fleet.remove_markers(fleet.node_ids)
        for node_id in TRUSTED_IDS:
            shutil.rmtree(fleet.get_path(node_id))
            os.rename(fleet.get_path(f"copy{node_id}"), fleet.get_path(node_id))
        fleet.start_nodes(TRUSTED_IDS)
        wait_for_setup(lambda: len(fleet.get_status().get("waiting_replicas") or []) == 15, 30, "the replicas do not wait")
        require_setup(fleet.run_command("trust-disks", "--accept-data-loss", "0", "1", "2", "3", "4").returncode == 0, "trust-disks failed")
        fleet.start_nodes(INTACT_IDS)
        for node_id in MISSING_IDS:
            replace_node(fleet, node_id)
        fleet.wait_until_healthy()
        for node_id in TRUSTED_IDS if "--control" in sys.argv else []:
            fleet.kill_nodes([node_id])
            replace_node(fleet, node_id)
            fleet.wait_until_healthy()
        result = fleet.run_command("node", "drain", "6", "--timeout", "20s")
        return result.returncode != 0, f"expected exit status 0 from the drain, actual {result.returncode} {result.stderr.strip()[-120:]!r}"


run_main(main)
