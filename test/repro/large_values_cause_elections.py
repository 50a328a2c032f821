"""Promise (docs/reference/failures.md, Overload): an overload causes no election.

Five nodes and 64 clients share two cores. The clients offer 4,000 writes of 100 KiB per second for at most 20 s.
Expected: no election. --control offers 20 per second.
"""
import os
import re
import subprocess
import time

from leads_fleet import Fleet, poll_until, require_setup, run_main


def get_election_count(fleet: Fleet) -> int:
    return sum(int(re.search(rb"^onelog_elections_total (\d+)", node.send_request("GET", "/metrics")[1], re.M)[1]) for node in fleet.nodes)


def main(is_control: bool) -> int:
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])
    with Fleet(5, ["--memory-budget", "2GiB", "--log-segment-size", "16MiB", "--log-replay-budget", "128MiB", "--log-retention-budget", "256MiB"]) as fleet:
        fleet.initialize_cluster(167, 5)
        # The first election of the metadata group can follow the initialization.
        time.sleep(3)
        initial_count = get_election_count(fleet)
        bench = fleet.start_command("bench", "--workload", "large-value", "--clients", "64", "--rate", "20" if is_control else "4000", "--duration", "1m",
                                    stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        try:
            poll_until(lambda: get_election_count(fleet) > initial_count, 20, 1)
            require_setup(bench.poll() is None, f"bench exited with status {bench.returncode}")
        finally:
            bench.kill()
            bench.wait()
        election_count = get_election_count(fleet) - initial_count
    print(f"expected 0 elections, got {election_count}")
    return int(election_count > 0)


run_main(main)
