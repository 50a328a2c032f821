"""Promise C15 (docs/guarantees.md, 6): a rolled-back disk neither votes nor answers, and loses no write.

R's old directory is from a replica count of 1. The count rises to 3 while X is down, and the shard acknowledges writes. All nodes stop, and R reboots with
its old directory beside X. Neither has a topology with the higher count. --control also starts the other nodes.
"""
from known_fleet import IS_CONTROL, Fleet, log_step, require_setup, run_main, wait_for_setup


def main():
    with Fleet(5) as fleet:
        fleet.create_cluster(shard_count=1, replica_count=1)
        fleet.increment_key(fleet.node_ids, "balance", 5)
        restored_id, = fleet.get_status()["shards"][1]["voters"]
        *witness_ids, absent_id = sorted(set(fleet.node_ids) - {restored_id})
        fleet.kill_nodes([absent_id, restored_id])
        fleet.copy_directory(restored_id, "old")
        fleet.start_node(restored_id)
        fleet.increment_key(witness_ids, "balance")
        require_setup(fleet.run_command("set-replicas", "3", node_ids=witness_ids).returncode == 0, "set-replicas failed")
        wait_for_setup(lambda: [len(shard["voters"]) > 1 for shard in fleet.get_status(witness_ids).get("shards", [])] == [True, True], 40, "no second voter")
        acknowledged = fleet.increment_key(witness_ids, "balance", 5)
        fleet.kill_nodes([restored_id, *witness_ids])
        fleet.remove_markers([restored_id])
        fleet.start_nodes([absent_id, *witness_ids] if IS_CONTROL else [absent_id])
        fleet.start_node(restored_id, "old")
        value = fleet.read_counter([restored_id], "balance", 12)
        if value is not None:
            log_step(f"the next increment returns {fleet.try_increment([restored_id], 'balance')}")
        return value not in (None, acknowledged), f"expected a refusal or balance {acknowledged}, got {'a refusal' if value is None else value}"


run_main(main)
