"""A start of all nodes with earlier clocks revives a record that expired just before the stop. With --control, the clocks stay."""
import sys

from clock_cluster import ClockCluster, run_scenario
from cluster import wait_until

OFFSET_S = 3600


def restart_after_expiry(cluster: ClockCluster):
    cluster.restart_with_offset(OFFSET_S)
    # The shard logs its time at the first expiry, and not again for a second.
    cluster.put_with_ttl("first", 3)
    cluster.put_with_ttl("second", 3.4)
    for status in (200, 404):
        wait_until(lambda: cluster.send_request(0, "GET", "/v1/kv/second?consistency=stale")[0] == status, 10, f"no stale read has status {status}")
    cluster.restart_with_offset(OFFSET_S if "--control" in sys.argv else 0)
    value = cluster.get_value("second")
    return value is not None, f"the record that a stale read had found expired has the value {value}, expected None"


run_scenario(ClockCluster, restart_after_expiry)
