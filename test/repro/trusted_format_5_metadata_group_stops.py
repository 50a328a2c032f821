"""trust-disks accepts disks of 992f56b7 whose stores were replaced after the upgrade, and a returning node stops the metadata group.

With --control, the disks are copied after the upgrade, so the metadata group begins an epoch.
"""
import shutil
import signal
import time

from cluster import BINARY, build_release
from known_fleet import IS_CONTROL, Fleet, log_step, poll_until, require_setup, run_main, wait_for_setup


def copy_disks(fleet: Fleet, node_ids: list[int]) -> None:
    fleet.kill_nodes(node_ids, signal.SIGTERM)
    for node_id in node_ids:
        fleet.copy_directory(node_id, f"copy{node_id}")
    fleet.start_nodes(node_ids)
    fleet.wait_until_healthy()


def replace_store(fleet: Fleet, node_id: int) -> None:
    if node_id in fleet.processes:
        fleet.kill_nodes([node_id])
    shutil.rmtree(fleet.get_path(node_id))
    fleet.start_node(node_id)


def main() -> tuple[bool, str]:
    with Fleet(10, binary=build_release("992f56b7")) as fleet:
        fleet.create_cluster(2, 5)
        shards = fleet.get_status()["shards"]
        copyset = sorted(shards[0]["placement"])
        shard_ids = [str(shard["id"]) for shard in shards if sorted(shard["placement"]) == copyset]
        trusted_ids, missing_ids = copyset[:3], copyset[3:]
        intact_ids = [node_id for node_id in fleet.node_ids if node_id not in copyset]
        if not IS_CONTROL:
            copy_disks(fleet, trusted_ids)

        fleet.binary = BINARY
        for node_id in fleet.node_ids:
            fleet.kill_nodes([node_id], signal.SIGTERM)
            fleet.start_node(node_id)
            fleet.wait_until_healthy()
        wait_for_setup(lambda: fleet.get_status().get("format_version", 0) >= 6, 60, "format_version is below 6")
        if IS_CONTROL:
            time.sleep(5)
            copy_disks(fleet, trusted_ids)
        log_step("upgraded")
        for node_id in trusted_ids:
            replace_store(fleet, node_id)
            fleet.wait_until_healthy()
        # The intact nodes store the topology with the revocations.
        time.sleep(2)
        log_step("replaced the stores")

        for node_id in fleet.node_ids:
            fleet.record_marker(node_id)
        fleet.kill_nodes(fleet.node_ids)
        fleet.remove_markers(fleet.node_ids)
        for node_id in trusted_ids:
            shutil.rmtree(fleet.get_path(node_id))
            fleet.copy_directory(f"copy{node_id}", node_id)
        fleet.start_nodes(trusted_ids)
        waiting_count = len(trusted_ids) * len(shard_ids)
        wait_for_setup(lambda: len(fleet.get_status(trusted_ids).get("waiting_replicas") or []) == waiting_count, 60,
                       f"expected {waiting_count} waiting replicas")
        trusted = fleet.run_command("trust-disks", "--accept-data-loss", "--ignore-silent-nodes", *shard_ids, node_ids=trusted_ids)
        require_setup(trusted.returncode == 0, "trust-disks: " + trusted.stderr)
        log_step("trusted the copies")

        fleet.start_nodes(intact_ids)
        time.sleep(10)
        for node_id in missing_ids:
            replace_store(fleet, node_id)

        def finish_replacements() -> bool:
            for node_id in missing_ids:
                fleet.run_command("node", "replace", str(node_id), "--timeout", "5s")
            return fleet.is_healthy()

        if poll_until(finish_replacements, 30):
            return False, "the cluster is healthy"
        leaderless_shard_ids = fleet.get_status().get("leaderless_shards")
        require_setup(leaderless_shard_ids == [0], f"the cluster is unhealthy with leaderless_shards {leaderless_shard_ids}, expected [0]")
        return True, "expected: a healthy cluster; actual: the metadata group has no leader"


run_main(main)
