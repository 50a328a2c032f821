"""Promise (docs/failures.md, All disks stall, or all nodes pause): requests wait, and succeed if the stall ends before their deadline.

A node without a replica forwards 200 puts per second, each with a timeout of 60 s. For 12 s, its links carry only a part
of them. Expected: every put succeeds, because the backlog clears long before the timeout.

Needs root: see leads_network.py. --control leaves the links as they are.
"""
import collections
import concurrent.futures
import resource
import time

from cluster import format_path
from leads_fleet import require_setup, run_main
from leads_network import NetworkFleet, run_tool

PUTS_PER_SECOND, VALUE = 200, bytes(2000)


def main(is_control: bool) -> int:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with NetworkFleet(4) as fleet, concurrent.futures.ThreadPoolExecutor(2500) as pool:
        fleet.initialize_cluster(1, 3)
        time.sleep(3)
        placed_ids, replies = fleet.get_status()["shards"][1]["placement"], []
        relay = next(node for node_id, node in enumerate(fleet.nodes, 1) if node_id not in placed_ids)

        def send_puts(duration_s: int) -> None:
            for _ in range(duration_s * PUTS_PER_SECOND):
                key = f"key{len(replies)}"
                replies.append(pool.submit(relay.send_request, "PUT", format_path("kv", key) + "?timeout=60s", VALUE, {"Idempotency-Key": key}, 70))
                time.sleep(1 / PUTS_PER_SECOND)

        send_puts(5)
        require_setup(replies[0].result()[0] == 200, f"the first put got {replies[0].result()[:2]}")
        for node_id in placed_ids:
            fleet.limit_bandwidth([relay], fleet.nodes[node_id - 1], 1000 if is_control else 1)
        send_puts(12)
        for node_id in placed_ids:
            run_tool("tc", "qdisc", "del", "dev", f"port{node_id}", "root")
        failures = collections.Counter(reply.result()[:2] for reply in replies if reply.result()[0] != 200)
    print(f"expected 0 failed puts, got {sum(failures.values())} of {len(replies)}: {failures.most_common(1)}")
    return int(bool(failures))


run_main(main)
