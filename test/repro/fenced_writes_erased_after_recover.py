"""Promise: no acknowledged write is erased while its nodes can be reached.

`recover` finishes on nodes 1 and 2, which then go down. The lost nodes start, and acknowledge an increment. When nodes 1 and 2
return, every shard has a leader, so the controller erases the fenced stores before `recover` is repeated.
--control keeps nodes 1 and 2 running, so that the lost nodes acknowledge nothing.
"""
import time

from known_fleet import IS_CONTROL, Fleet, require_setup, run_main


def main():
    with Fleet() as fleet:
        fleet.create_cluster()
        expected = fleet.increment_key(fleet.node_ids, "balance", 10)
        time.sleep(1)
        fleet.kill_nodes([3, 4, 5])
        result = fleet.run_command("recover", "--lost-nodes", "3,4,5", "--accept-data-loss")
        require_setup(result.returncode == 0, f"recover exited {result.returncode}: {result.stderr[-200:]}")
        stopped_ids = [] if IS_CONTROL else [1, 2]
        fleet.kill_nodes(stopped_ids)
        fleet.start_nodes([3, 4, 5])
        expected = fleet.try_increment([3, 4, 5], "balance") or expected
        fleet.start_nodes(stopped_ids)
        fleet.wait_until_healthy()
        fleet.run_command("recover", "--accept-data-loss")
        value = fleet.read_counter(fleet.node_ids, "balance")
        require_setup(value is not None, "the read was refused")
        return value != expected, f"expected balance {expected}, got {value}"


run_main(main)
