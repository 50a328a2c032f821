"""docs/operations.md, Automatic repair: once "a node is down for `--replacement-delay`", the controller marks it `dead` and copies its replicas.

Node 7 of seven is killed, with a delay of 20 s. The leader of the metadata group is then restarted with SIGTERM every 14 s, as a
rolling restart or a supervisor of a failing machine does. Node 7 must be `dead` after three times the delay.

--control: a node that does not lead the metadata group is restarted instead.
"""
import signal
import sys
import time

from cluster import SMALL_BUDGETS
from scale_nodes import Fleet, require_setup

DELAY_S, RESTART_INTERVAL_S = 20, 14


def main() -> int:
    with Fleet(SMALL_BUDGETS + ["--replacement-delay", f"{DELAY_S}s"]) as fleet:
        servers = [fleet.create_server().start_process() for _ in range(7)]
        fleet.initialize_cluster(servers, shard_count=14, replica_count=5)
        servers[6].stop_process()
        start, restart_count, state = time.monotonic(), 0, "active"
        while state != "dead" and time.monotonic() - start < 3.5 * DELAY_S:
            if time.monotonic() - start > (restart_count + 1) * RESTART_INTERVAL_S:
                leader_id = fleet.get_status()["shards"][0].get("leader_node_id")
                require_setup(leader_id, "the metadata group has no leader")
                restarted = servers[leader_id % 6 if "--control" in sys.argv else leader_id - 1]
                restarted.stop_process(signal.SIGTERM)
                time.sleep(1)
                restarted.start_process()
                restart_count += 1
            time.sleep(1)
            state = fleet.get_status()["nodes"][6]["placement_state"]
        print(f"expected: node 7 is dead soon after {DELAY_S} s; got: {state} after {time.monotonic() - start:.0f} s and {restart_count} restarts")
        return 0 if state == "dead" else 1


sys.exit(main())
