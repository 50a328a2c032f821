"""A node that has lost its identity and its topology, but has kept log/ and tables/, is not rebuilt.

Expected: the cluster becomes healthy. With --control, the node's whole data directory is empty.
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
            for path in pathlib.Path(node.data_directory).iterdir():
                if path.is_file():
                    path.unlink()
        fleet.start_nodes([node])
        is_healthy = fleet.wait_healthy(25)
    print(f"expected: a healthy cluster within 25 s; is healthy: {is_healthy}")
    return int(not is_healthy)


run_main(main)
