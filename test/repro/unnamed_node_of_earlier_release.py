"""Promise: when the nodes of two recoveries meet, the later one continues (docs/backup.md).

Six nodes have the copysets 1, 3, 5 and 2, 4, 6. Node 6 runs 651ab25. A partition separates 1, 3, 6 from 2, 4, 5.
That release's `recover` runs on the first group, and later this one's on the second, which need not name node 6. Nodes 2 and 4 keep their
majority, and acknowledge puts. Expected: those puts are readable after the partition.

Needs root: see leads_network.py. --control runs the binary under test on node 6.
"""
import subprocess
import time

from cluster import BINARY, build_release, format_path
from leads_fleet import poll_until, require_setup, run_main
from leads_network import NetworkFleet


def run_command(fleet, group, *arguments: str, binary: str = BINARY) -> None:
    """Runs in the network namespace of the group's first node."""
    endpoints = ",".join(node.client_address for node in group)
    result = subprocess.run([*group[0].command_prefix, binary, *arguments, "--endpoints", endpoints], capture_output=True, text=True, env=fleet.environment)
    require_setup(result.returncode == 0, f"{arguments}: {result.stderr[-300:]}")


def main(is_control: bool) -> int:
    with NetworkFleet(6) as fleet:
        if not is_control:
            fleet.nodes[5].stop_process()
            fleet.nodes[5].binary = build_release("651ab25")
            fleet.start_nodes(fleet.nodes[5:])
        fleet.initialize_cluster(4, 3)
        copysets = sorted({tuple(shard["voters"]) for shard in fleet.get_status()["shards"]})
        require_setup(copysets == [(1, 2, 3, 4, 5), (1, 3, 5), (2, 4, 6)], f"unexpected copysets {copysets}")
        earlier, later = ([fleet.nodes[node_id - 1] for node_id in node_ids] for node_ids in ((1, 3, 6), (2, 4, 5)))
        for first in earlier:
            for second in later:
                fleet.cut_link(first, second)
        time.sleep(3)
        run_command(fleet, earlier, "recover", "--lost-nodes", "2,4,5", "--accept-data-loss", binary=fleet.nodes[5].binary)
        run_command(fleet, later, "recover", "--lost-nodes", "1,3", "--accept-data-loss")
        keys = [key for key in map("k{}".format, range(12)) if later[0].send_request("PUT", format_path("kv", key) + "?timeout=1s", "1")[0] == 200]
        require_setup(keys, "no put was acknowledged")
        fleet.restore_links()

        def count_absent_keys() -> int:
            return sum(later[0].send_request("GET", format_path("kv", key))[0] == 404 for key in keys)

        poll_until(count_absent_keys, 15)
        time.sleep(3)
        absent_count = count_absent_keys()
    print(f"expected: {len(keys)} acknowledged keys; got: {absent_count} absent")
    return int(absent_count > 0)


run_main(main)
