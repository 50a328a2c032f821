"""A restart of a majority ends a TTL early if its clocks are more than 10 s behind those of the running nodes.

The steady clocks are at -6, -6, 0, 6 and 6 s, so each agrees with cluster time. The first three nodes restart.
Expected: a TTL of 15 s lasts 15 s. With --control, the clocks are at -4, -4, 0, 4 and 4 s.
The nodes are fault nodes. Run it from the project's root.
"""
import signal
import sys
import time

from clock_cluster import ClockCluster, run_scenario
from cluster import require, wait_until

TTL_S = 15
OFFSET_S = 4 if "--control" in sys.argv else 6


def step_clocks(cluster, indexes, offset_s):
    cluster.set_wall_offset(indexes, offset_s)
    time.sleep(2)
    result = cluster.run_command("accept-clock")
    require(result.returncode == 0, "accept-clock failed: " + result.stderr)


def restart_late_majority(cluster):
    cluster.restart_with_offset(0)
    # The steps stand in for 17 hours of slew. accept-clock compares the wall clocks of the running nodes.
    step_clocks(cluster, [3, 4], OFFSET_S)
    for index in (3, 4):
        cluster.send_signal(index, signal.SIGSTOP)
    step_clocks(cluster, [0, 1], -OFFSET_S)
    for index in (3, 4):
        cluster.send_signal(index, signal.SIGCONT)
    cluster.wait_ready([3, 4])
    time.sleep(3)
    start_time = time.monotonic()
    require(cluster.run_command("put", "lease", "holder", "--ttl", f"{TTL_S}s").returncode == 0, "the put failed")
    cluster.kill_nodes([0, 1, 2])
    cluster.start_nodes([0, 1])
    cluster.wait_ready([0, 1])
    cluster.start_nodes([2])
    cluster.wait_ready([2])
    wait_until(lambda: cluster.get_value("lease") is None, 2 * TTL_S, "the lease does not expire")
    duration_s = time.monotonic() - start_time
    return duration_s < TTL_S, f"expected a lifetime of at least {TTL_S} s, got {duration_s:.1f} s"


run_scenario(ClockCluster, restart_late_majority)
