"""A step of all wall clocks by 8 s takes 0.1% from a running TTL. With --control, no clock steps."""
import sys

from clock_cluster import ALL_NODES, ClockCluster, run_scenario

TTL_S = 50


def step_clocks(cluster: ClockCluster):
    cluster.restart_with_offset(0)
    cluster.put_with_ttl("first-write", 1)
    start_time = cluster.put_with_ttl("lease", TTL_S)
    cluster.set_wall_offset(ALL_NODES, 0 if "--control" in sys.argv else 8)
    duration_s = cluster.wait_until_absent("lease", TTL_S + 20) - start_time
    return duration_s < TTL_S, f"the lease ended after {duration_s:.3f} s, expected at least {TTL_S} s"


run_scenario(ClockCluster, step_clocks)
