"""Two torn last log frames and one node that is down leave four of five nodes without a leader.

All five nodes crash and lose their markers, as in a power loss. Nodes 2 and 3 have the header of one more frame, without
its payload. Nodes 2 to 5 start. Expected: the balance is readable within 20 s. --control tears a frame only on node 2.
"""
import os
import struct

from known_fleet import IS_CONTROL, Fleet, run_main
from known_log import BLOCK_SIZE, HEADER_SIZE, list_frames


def append_torn_frame(data_directory: str) -> None:
    number, path, offset, payload = list_frames(data_directory)[-1]
    with open(path, "r+b") as file:
        header = bytearray(os.pread(file.fileno(), HEADER_SIZE, offset))
        struct.pack_into("<QI", header, 8, number + 1, BLOCK_SIZE)
        os.pwrite(file.fileno(), header, offset + -(-(HEADER_SIZE + len(payload)) // BLOCK_SIZE) * BLOCK_SIZE)


def main():
    with Fleet() as fleet:
        fleet.create_cluster()
        acknowledged = fleet.increment_key(fleet.node_ids, "balance", 10)
        fleet.kill_nodes(fleet.node_ids)
        fleet.remove_markers(fleet.node_ids)
        for node_id in [2] if IS_CONTROL else [2, 3]:
            append_torn_frame(fleet.get_path(node_id))
        fleet.start_nodes([2, 3, 4, 5])
        value = fleet.read_counter([2, 3, 4, 5], "balance", 20)
        return value != acknowledged, f"expected balance {acknowledged}, got {'no answer for 20 s' if value is None else value}"


run_main(main)
