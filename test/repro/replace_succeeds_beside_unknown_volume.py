"""node replace exits with 0 although the node's log/ has the label of an unknown store, so that the node is not rebuilt.

Expected: the command fails, or the cluster becomes healthy. With --control, the node's data directory is empty.
"""
import pathlib

from leads_fleet import Fleet, run_main


def main(is_control: bool) -> int:
    with Fleet(3) as fleet:
        fleet.initialize_cluster(1, 3)
        node = fleet.nodes[2]
        node.stop_process()
        if is_control:
            node.erase_disk()
        else:
            pathlib.Path(node.data_directory, "log", "store-0123456789abcdef").touch()
        fleet.start_nodes([node])
        exit_status = fleet.run_command("node", "replace", "3", "--timeout", "10s").returncode
        is_healthy = fleet.wait_healthy(15)
    print(f"expected: a failure or a healthy cluster; got: exit status {exit_status}, is healthy: {is_healthy}")
    return int(exit_status == 0 and not is_healthy)


run_main(main)
