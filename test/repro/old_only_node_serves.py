"""Promise (docs/guarantees.md, 6): a rolled-back disk neither votes nor answers, and loses no write.

The old directory of node 1 is from a cluster of one node. The cluster grows to three nodes and replicas, and acknowledges writes.
All nodes stop, and node 1 reboots with its old directory, which names no other node. --control keeps the other nodes running.
"""
import subprocess

from known_fleet import IS_CONTROL, Fleet, log_step, require_setup, run_main, wait_for_setup


def main():
    with Fleet(3) as fleet:
        fleet.start_nodes(fleet.node_ids)
        require_setup(subprocess.run([fleet.binary, "init", "--shards", "1", "--replicas", "1", fleet.get_address(1)], capture_output=True).returncode == 0, "init failed")
        fleet.increment_key([1], "balance", 5)
        fleet.kill_nodes([1])
        fleet.copy_directory(1, "old")
        fleet.start_node(1)
        for arguments in (["node", "add", fleet.get_address(2), fleet.get_address(3)], ["set-replicas", "3"]):
            require_setup(fleet.run_command(*arguments, node_ids=[1]).returncode == 0, f"{arguments} failed")
        wait_for_setup(lambda: [len(shard["voters"]) for shard in fleet.get_status().get("shards", [])] == [3, 3], 40, "no third voter")
        acknowledged = fleet.increment_key([1], "balance", 5)
        fleet.kill_nodes([1] if IS_CONTROL else fleet.node_ids)
        fleet.remove_markers([1])
        fleet.start_node(1, "old")
        value = fleet.read_counter([1], "balance", 12)
        if value is not None:
            log_step(f"the next increment returns {fleet.try_increment([1], 'balance')}")
        return value not in (None, acknowledged), f"expected a refusal or balance {acknowledged}, got {'a refusal' if value is None else value}"


run_main(main)
