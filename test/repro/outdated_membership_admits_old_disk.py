"""Promise C15 (docs/guarantees.md, 6): a rolled-back disk neither votes nor answers, and loses no write.

R's old directory has a membership of three voters: R, A and B. The replica count then rises to 5, with X and D. R runs on a second machine
while A is down, so B, X and D are its witnesses. X gets an empty disk and is rebuilt completely. R, B and D acknowledge writes and stop.
R returns to its first machine and directory, with A and the new X. No link is cut, and only the disk of R is ever old.
A machine is imitated by its marker file in /dev/shm. --control raises the replica count before the directory is copied.
"""
import shutil
import time

from known_fleet import IS_CONTROL, Fleet, log_step, require_setup, run_main, wait_for_setup


def main():
    with Fleet(5) as fleet:
        fleet.create_cluster(shard_count=1, replica_count=3)
        fleet.increment_key(fleet.node_ids, "balance", 5)
        moved_id, absent_id, witness_id = fleet.get_status()["shards"][1]["voters"]
        rebuilt_id, writer_id = sorted(set(fleet.node_ids) - {moved_id, absent_id, witness_id})
        writer_ids, unaware_ids, marker_path = [witness_id, writer_id], [absent_id, rebuilt_id], fleet.marker_paths[moved_id]

        def wait_for_five_voters():
            wait_for_setup(lambda: [len(shard["voters"]) for shard in fleet.get_status(writer_ids).get("shards", [])] == [5, 5], 40, "not 5 voters")
            time.sleep(2)

        def raise_replica_count():
            require_setup(fleet.run_command("set-replicas", "5", node_ids=writer_ids).returncode == 0, "set-replicas failed")
            wait_for_five_voters()

        if IS_CONTROL:
            raise_replica_count()
        log_step(f"R={moved_id} leaves its first machine and directory")
        fleet.kill_nodes([moved_id])
        fleet.copy_directory(moved_id, "old")
        shutil.move(marker_path, fleet.get_path("first_marker"))
        if not IS_CONTROL:
            raise_replica_count()

        log_step(f"R starts on a second machine while A={absent_id} is down")
        fleet.kill_nodes([absent_id])
        fleet.start_node(moved_id)
        wait_for_setup(lambda: fleet.send_request(moved_id, "GET", "/readyz")[0] == 200, 20, "R is not ready")
        fleet.increment_key([moved_id], "balance")
        time.sleep(2)
        fleet.kill_nodes([moved_id])
        fleet.start_node(absent_id)
        time.sleep(3)

        log_step(f"X={rebuilt_id} is rebuilt on an empty disk")
        fleet.kill_nodes([rebuilt_id])
        shutil.rmtree(fleet.get_path(rebuilt_id))
        fleet.start_node(rebuilt_id)
        wait_for_setup(lambda: fleet.send_request(rebuilt_id, "GET", "/readyz")[0] == 200, 40, "X was not rebuilt")
        wait_for_five_voters()

        fleet.kill_nodes(unaware_ids)
        fleet.start_node(moved_id)
        acknowledged = fleet.increment_key([moved_id, *writer_ids], "balance", 5)
        fleet.kill_nodes([moved_id, *writer_ids])

        log_step(f"balance {acknowledged}; R returns to its first machine and directory, with {unaware_ids}")
        shutil.copy(fleet.get_path("first_marker"), marker_path)
        fleet.start_nodes(unaware_ids)
        fleet.start_node(moved_id, "old")
        value = fleet.read_counter([absent_id], "balance", 12)
        if value is not None:
            log_step(f"the next increment returns {fleet.try_increment([absent_id], 'balance')}")
            fleet.start_nodes(writer_ids)
            time.sleep(8)
            log_step(f"with {writer_ids} back, a read returns {fleet.read_counter([absent_id], 'balance', 5)}; diverged: {fleet.get_status().get('diverged_shards')}")
        return value not in (None, acknowledged), f"expected a refusal or balance {acknowledged}, got {'a refusal' if value is None else value}"


run_main(main)
