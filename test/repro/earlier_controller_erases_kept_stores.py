"""Promise: a lost store that may have a write that the recovered shard lacks stays on disk (docs/backup.md).

In a cluster of 651ab25, nodes 1, 3 and 4 acknowledge a credit without 2 and 5. Node 5 is upgraded and recovered, and the four lost
nodes return with 651ab25. Node 2 has an empty disk, is rebuilt, and is the preferred metadata leader.
Expected: a repeated `recover` restores the credit.

--control upgrades node 2 before its return.
"""
import signal
import time

from cluster import BINARY, build_release
from leads_fleet import Fleet, poll_until, require_setup, run_main


def main(is_control: bool) -> int:
    with Fleet(5, binary=build_release("651ab25")) as fleet:
        fleet.initialize_cluster(2, 5)
        fleet.increment_key("balance", 10, {"Idempotency-Key": "first"})
        for node in (fleet.nodes[1], fleet.nodes[4]):
            time.sleep(2)
            node.stop_process()
        fleet.increment_key("balance", 51, {"Idempotency-Key": "second"})
        for node in fleet.nodes:
            node.stop_process()
        fleet.nodes[4].binary = BINARY
        if is_control:
            fleet.nodes[1].binary = BINARY
        fleet.start_nodes(fleet.nodes[4:])
        fleet.require_command("recover", "--lost-nodes", "1,2,3,4", "--accept-data-loss")

        def count_kept_stores() -> int:
            return sum("the store is kept" in node.get("problem", "") for node in fleet.get_status()["nodes"])

        fleet.nodes[1].erase_disk()
        fleet.start_nodes(fleet.nodes[:4])
        require_setup(poll_until(lambda: count_kept_stores() == 3, 15), "status did not show 3 kept stores")
        poll_until(lambda: count_kept_stores() == 0, 20)
        time.sleep(5)
        kept_count = count_kept_stores()
        for node in fleet.nodes:
            node.stop_process(signal.SIGTERM)
            node.binary = BINARY
            fleet.start_nodes([node])
        fleet.run_command("recover", "--accept-data-loss", "--timeout", "15s")
        balance = int(fleet.get_value("balance"))
    print(f"expected: 3 kept stores and the balance 61; got: {kept_count} kept stores and the balance {balance}")
    return int(kept_count != 3 or balance != 61)


run_main(main)
