"""A node never answers with the data of another cluster.

Two clusters have one name. The second takes over the address and the path of node 3 of the first, which is down meanwhile.
That node's disk is replaced and its machine reboots while the second cluster is down and the first runs.
Expected: the node does not answer with the first cluster's balance. --control gives the second cluster another name.
"""
import shutil

from known_fleet import DEFAULT_FLAGS, IS_CONTROL, Fleet, poll_until, run_main


def main():
    with Fleet(3) as first, Fleet(3, DEFAULT_FLAGS + (["--cluster-name", "second"] if IS_CONTROL else [])) as second:
        first.create_cluster(replica_count=3)
        first.increment_key(first.node_ids, "balance", 7)
        first.kill_nodes(first.node_ids)
        shutil.rmtree(first.get_path(3))
        get_address, get_path = second.get_address, second.get_path
        second.get_address = lambda node_id, offset=0: (first.get_address if node_id == 3 else get_address)(node_id, offset)
        second.get_path = lambda name: (first.get_path if name == 3 else get_path)(name)
        second.create_cluster(replica_count=3)
        second.kill_nodes(second.node_ids)
        shutil.rmtree(second.get_path(3))
        second.remove_markers([3])
        first.start_nodes([1, 2])
        second.start_node(3)
        value = poll_until(lambda: second.read_counter([3], "balance", 1), 20)
        return value is not None, f"expected no balance of the first cluster, got {value}"


run_main(main)
