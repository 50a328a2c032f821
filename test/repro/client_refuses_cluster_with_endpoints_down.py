"""Promise: requests succeed after a node's kill, and `recover` runs after the loss of a majority.

The endpoints name the nodes by host name (localhost), whereas the nodes advertise IP addresses. One of five nodes is killed, and
a client has two endpoints, one of them that node. With --removed the endpoints are the advertised addresses, and that node has
been removed. With --recover three nodes are lost, and `status` and `recover` get all five endpoints.
With --recover --removed the endpoints are all five advertised addresses, after `recover`, `set-replicas` and `node remove`.
Expected: the commands succeed. --control uses the advertised addresses and removes no node.
"""
import subprocess
import sys

from known_fleet import IS_CONTROL, Fleet, log_step, require_setup, run_main


def run_with_endpoints(fleet, node_ids, *arguments):
    endpoints = fleet.get_endpoints(node_ids)
    if not IS_CONTROL and "--removed" not in sys.argv:
        endpoints = endpoints.replace("127.0.0.1", "localhost")
    result = subprocess.run([fleet.binary, *arguments, "--endpoints", endpoints], capture_output=True, text=True)
    log_step(f"{arguments[0]} exited {result.returncode}: {result.stderr.strip()[-330:]}")
    return result.returncode


def main():
    with Fleet() as fleet:
        fleet.create_cluster(replica_count=3 if "--removed" in sys.argv and "--recover" not in sys.argv else 5)
        require_setup(run_with_endpoints(fleet, [4, 5], "incr", "balance", "1") == 0, "the first increment failed")
        if "--recover" in sys.argv and "--removed" in sys.argv:
            fleet.kill_nodes([3, 4, 5])
            steps = [["recover", "--lost-nodes", "3,4,5", "--accept-data-loss"], ["set-replicas", "2"], ["node", "remove", "3", "4", "5"]]
            for arguments in steps[:2] if IS_CONTROL else steps:
                require_setup(fleet.run_command(*arguments, node_ids=[1, 2]).returncode == 0, f"{arguments} failed")
            statuses = [run_with_endpoints(fleet, fleet.node_ids, "get", "balance"), run_with_endpoints(fleet, fleet.node_ids, "status", "--timeout", "5s")]
        elif "--recover" in sys.argv:
            fleet.kill_nodes([3, 4, 5])
            statuses = [run_with_endpoints(fleet, fleet.node_ids, "status", "--timeout", "5s"),
                        run_with_endpoints(fleet, fleet.node_ids, "recover", "--lost-nodes", "3,4,5", "--accept-data-loss", "--timeout", "15s")]
        else:
            if "--removed" in sys.argv and not IS_CONTROL:
                require_setup(fleet.run_command("node", "remove", "5").returncode == 0, "node remove failed")
            fleet.kill_nodes([5])
            fleet.increment_key([1, 2, 3, 4], "balance")
            statuses = [run_with_endpoints(fleet, [4, 5], "incr", "balance", "1"), run_with_endpoints(fleet, [4, 5], "status", "--timeout", "5s")]
        return any(statuses), f"expected exit statuses [0, 0], got {statuses}"


run_main(main)
