"""A rebuild erases another cluster's log/ volume if only an earlier release has used both that volume and the rebuilt store.

Cluster "payments" has three nodes of 504bdeb, and cluster "staging" five. Two nodes of each exchange their log/ volumes for 15 s,
and those of "staging" are upgraded in the same step.
Expected: the last write of "payments" is readable once every volume is back. With --control, "staging" runs this release from the start.
"""
import os
import signal
import time

from cluster import BINARY, build_release, format_path
from leads_fleet import Fleet, require_setup, run_main


def main(is_control: bool) -> int:
    binary = build_release("504bdeb")
    other_binary = BINARY if is_control else binary
    with Fleet(3, ["--cluster-name", "payments"], binary) as fleet, Fleet(5, ["--cluster-name", "staging"], other_binary) as other_fleet:
        fleet.environment["ONELOG_CLUSTER_NAME"], other_fleet.environment["ONELOG_CLUSTER_NAME"] = "payments", "staging"
        fleet.initialize_cluster(1, 3)
        other_fleet.initialize_cluster(1, 5)
        pairs, lagging_node = list(zip(fleet.nodes[:2], other_fleet.nodes)), fleet.nodes[2]

        def exchange_volumes() -> None:
            for pair in pairs:
                for node in pair:
                    node.stop_process(signal.SIGTERM)
                first_path, second_path = (node.data_directory + "/log" for node in pair)
                os.rename(first_path, fleet.get_path("detached"))
                os.rename(second_path, first_path)
                os.rename(fleet.get_path("detached"), second_path)

        path = format_path("kv", "account")
        lagging_node.stop_process(signal.SIGTERM)
        require_setup(fleet.send_until_definite("PUT", path, b"paid")[0] == 200, "put failed")
        exchange_volumes()
        for node in other_fleet.nodes[:2]:
            node.binary = BINARY
        other_fleet.start_nodes(other_fleet.nodes[:2])
        time.sleep(15)
        exchange_volumes()
        fleet.start_nodes(fleet.nodes)
        status, body, _ = fleet.send_until_definite("GET", path + "?timeout=1s", timeout_s=10)
    print(f"expected: 200 b'paid'; got: {status} {body[:120]!r}")
    return int(body != b"paid")


run_main(main)
