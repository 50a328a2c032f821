"""Promise: after `recover`, the nodes that it declared lost give no wrong answer.

Nodes 3 to 5 are paused, `recover` continues on nodes 1 and 2, and the balance grows there. The lost nodes then resume,
and reach each other and the client, but no survivor. Expected: they refuse requests.

Needs root: see leads_network.py. --control lets the lost nodes reach the survivors.
"""
import signal

from cluster import format_path
from leads_fleet import poll_until, require_setup, run_main
from leads_network import NetworkFleet

BALANCE_PATH = format_path("kv", "balance")


def put_balance(node, value: str) -> None:
    require_setup(poll_until(lambda: node.send_request("PUT", BALANCE_PATH, value)[0] in (200, 201, 204), 30), f"the put of {value} was not acknowledged")


def main(is_control: bool) -> int:
    with NetworkFleet(5) as fleet:
        fleet.initialize_cluster(4, 5)
        survivors, lost = fleet.nodes[:2], fleet.nodes[2:]
        put_balance(survivors[0], "10")
        for node in lost:
            node.process.send_signal(signal.SIGSTOP)
            for survivor in [] if is_control else survivors:
                fleet.cut_link(node, survivor)
        fleet.require_command("recover", "--lost-nodes", "3,4,5", "--accept-data-loss")
        fleet.require_command("set-replicas", "2")
        put_balance(survivors[0], "20")
        for node in lost:
            node.process.send_signal(signal.SIGCONT)
        is_stale = poll_until(lambda: any(node.send_request("GET", BALANCE_PATH)[:2] == (200, b"10") for node in lost), 20)
    print(f"expected: balance 20 or a refusal from the lost nodes; got: {'balance 10' if is_stale else 'no old balance'}")
    return int(is_stale)


run_main(main)
