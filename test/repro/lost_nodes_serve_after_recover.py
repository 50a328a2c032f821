"""Promise: after `recover`, the nodes that it declared lost give no wrong answer.

Nodes 3 to 5 stop, `recover` continues on nodes 1 and 2 and on two added nodes, and the balance grows. Nodes 1
and 2 then restart or hang, and the lost nodes start. The recovered cluster has 5 of 7 nodes and a live majority.
Expected: the lost nodes refuse requests. --control keeps nodes 1 and 2 reachable.
"""
import signal
import time

from known_fleet import IS_CONTROL, Fleet, log_step, poll_until, require_setup, run_main


def main():
    with Fleet() as fleet:
        fleet.create_cluster()
        fleet.increment_key(fleet.node_ids, "balance", 10)
        time.sleep(1)
        fleet.kill_nodes([3, 4, 5])
        fleet.start_nodes([6, 7, 8])
        for arguments in (["recover", "--lost-nodes", "3,4,5", "--accept-data-loss"], ["node", "add", *fleet.get_endpoints([6, 7, 8]).split(",")],
                          ["node", "remove", "3", "4", "5"]):
            result = fleet.run_command(*arguments, node_ids=[1, 2])
            require_setup(result.returncode == 0, f"{arguments[:2]} exited {result.returncode}: {result.stderr[-200:]}")
        require_setup(poll_until(lambda: fleet.is_healthy([1, 2, 6, 7, 8]), 60), "status --check fails")
        if not IS_CONTROL:
            fleet.send_signal([1, 2], signal.SIGSTOP)
        acknowledged = fleet.increment_key([6, 7, 8], "balance", 10)
        fleet.start_nodes([3, 4, 5])
        value = fleet.read_counter([3, 4, 5], "balance", 10)
        if value is None or value >= acknowledged:
            return False, f"expected balance {acknowledged} or a refusal, got {'a refusal' if value is None else value}"
        result = fleet.run_command("incr", "balance", "1000", node_ids=[1, 2, 3, 4, 5])
        fleet.send_signal([1, 2], signal.SIGCONT)
        time.sleep(4)
        log_step(f"incr 1000 with the original endpoints exited {result.returncode} with {result.stdout.strip()}; "
                 f"the balance is {fleet.read_counter([1, 2], 'balance')} once nodes 1 and 2 answer again")
        return True, f"expected balance {acknowledged} or a refusal, got {value}"


run_main(main)
