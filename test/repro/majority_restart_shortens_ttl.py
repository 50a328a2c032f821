"""Three nodes that reboot together take the time of two whose clocks are 8 s ahead, so a TTL ends early. With --control, no node restarts."""
import os
import sys
import time

from clock_cluster import ClockCluster, run_scenario
from cluster import require

TTL_S, MAJORITY, MINORITY = 30, range(3), range(3, 5)


def restart_majority(cluster: ClockCluster):
    cluster.restart_with_offset(0)
    cluster.set_wall_offset(MINORITY, 8)
    time.sleep(1)
    # The slew would take over two hours to reach the same state.
    result = cluster.run_command("accept-clock")
    require(result.returncode == 0, f"accept-clock: {result.stderr.strip()}")
    time.sleep(1)
    start_time = cluster.put_with_ttl("lease", TTL_S)
    if "--control" not in sys.argv:
        marker_paths = set()
        for index in MAJORITY:
            with open(f"/proc/{cluster.nodes[index]['pid']}/maps") as maps:
                marker_paths.update(line.split()[5] for line in maps if " /dev/shm/onelog-" in line)
        cluster.kill_nodes(MAJORITY)
        for path in marker_paths:
            os.remove(path)
        cluster.start_nodes(MAJORITY)
    duration_s = cluster.wait_until_absent("lease", 2 * TTL_S) - start_time
    return duration_s < TTL_S, f"the lease ended after {duration_s:.3f} s, expected at least {TTL_S} s"


run_scenario(ClockCluster, restart_majority)
