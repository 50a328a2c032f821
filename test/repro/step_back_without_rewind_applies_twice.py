"""A call that is dated before a step back applies again in a shard that logs no rewind, if it is delayed by about that step.

All nodes start with clocks that are 75 s ahead. The command line begins an increment and is paused. All nodes restart with
correct clocks, and an HTTP repeat applies the increment. The command resumes after the stored result has expired.
Expected: the counter is 1. With --control, the clocks are never ahead.
The nodes are fault nodes. Run it from the project's root.
"""
import signal
import subprocess
import sys
import time

from clock_cluster import ALL_NODES, ClockCluster, run_scenario
from cluster import BINARY, require

RETENTION_S = 10
GRACE_S = 50


def repeat_across_step_back(cluster):
    cluster.increment_key("other")
    cluster.restart_with_offset(0 if "--control" in sys.argv else 75)
    leader_counts = [sum(float(line.split()[-1]) for line in cluster.send_request(index, "GET", "/metrics")[1].splitlines()
                         if line.startswith(b"onelog_leaders")) for index in ALL_NODES]
    require(any(leader_counts), "no node reports a leadership")
    follower_index = leader_counts.index(0)
    for index in ALL_NODES:
        if index != follower_index:
            cluster.send_signal(index, signal.SIGSTOP)
    command = subprocess.Popen(
        [BINARY, "incr", "balance", "1", "--idempotency-key", "payment", "--retention", f"{RETENTION_S}s", "--timeout", "100s",
         "--endpoints", cluster.nodes[follower_index]["client_address"]], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    try:
        time.sleep(0.5)
        command.send_signal(signal.SIGSTOP)
        require(command.poll() is None, "the command has ended before its pause")
        cluster.restart_with_offset(0)
        require(cluster.get_value("balance") is None, "the first attempt has applied")
        cluster.increment_key("balance", headers={"Idempotency-Key": "payment", "Idempotency-Retention": f"{RETENTION_S}s"})
        for _ in range(RETENTION_S + GRACE_S + 4):
            time.sleep(1)
            cluster.increment_key("other")
        command.send_signal(signal.SIGCONT)
        print("command:", command.communicate()[0].strip(), "exit status", command.returncode)
    finally:
        command.kill()
    balance = int(cluster.get_value("balance"))
    return balance != 1, f"expected the counter 1, got {balance}"


run_scenario(ClockCluster, repeat_across_step_back)
