"""An acknowledged write survives while no disk has failed.

The nodes restart in turn with an empty directory at the path and on the mount of their store, which looks like the
replacement of a disk. Then the original directories return. Expected: every acknowledged increment is readable
without an operator. --control exchanges no directory.
"""
import os
import shutil

from known_fleet import IS_CONTROL, Fleet, run_main


def main():
    with Fleet() as fleet:
        fleet.create_cluster()
        exchanged_ids = [] if IS_CONTROL else fleet.node_ids
        acknowledged = fleet.increment_key(fleet.node_ids, "balance", 10)
        for node_id in exchanged_ids:
            fleet.kill_nodes([node_id])
            os.rename(fleet.get_path(node_id), fleet.get_path(f"original{node_id}"))
            fleet.start_node(node_id)
            fleet.wait_until_healthy()
            acknowledged = fleet.increment_key(fleet.node_ids, "balance", 10)
        fleet.kill_nodes(fleet.node_ids)
        for node_id in exchanged_ids:
            shutil.rmtree(fleet.get_path(node_id))
            os.rename(fleet.get_path(f"original{node_id}"), fleet.get_path(node_id))
        fleet.start_nodes(fleet.node_ids)
        value = fleet.read_counter(fleet.node_ids, "balance", 15)
        return value != acknowledged, f"expected balance {acknowledged}, got {'a refusal' if value is None else value}"


run_main(main)
