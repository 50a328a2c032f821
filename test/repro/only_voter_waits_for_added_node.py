"""Promise (docs/guarantees.md, 5): a restarted replica that reaches a majority of its shard rejoins within 30 s.

A cluster of one node adds a second one, which fails before it votes. Node 1 restarts. --control does not restart it.
"""
import subprocess

from known_fleet import IS_CONTROL, Fleet, log_step, require_setup, run_main


def main():
    with Fleet(2) as fleet:
        fleet.start_nodes(fleet.node_ids)
        require_setup(subprocess.run([fleet.binary, "init", "--shards", "1", "--replicas", "1", fleet.get_address(1)], capture_output=True).returncode == 0, "init failed")
        fleet.increment_key([1], "balance")
        require_setup(fleet.run_command("node", "add", fleet.get_address(2), "--no-wait", node_ids=[1]).returncode == 0, "node add failed")
        fleet.kill_nodes([2])
        acknowledged = fleet.increment_key([1], "balance", 5)
        voters = [shard["voters"] for shard in fleet.get_status([1]).get("shards", [])]
        require_setup(voters == [[1], [1]], f"the voters are {voters}, expected only node 1")
        if not IS_CONTROL:
            fleet.kill_nodes([1])
            fleet.start_node(1)
        value = fleet.read_counter([1], "balance", 30)
        log_step(f"waiting_replicas: {fleet.get_status([1]).get('waiting_replicas')}")
        return value != acknowledged, f"expected balance {acknowledged}, got {'a refusal' if value is None else value}"


run_main(main)
