"""Runs a scenario on a cluster of one shard."""
import sys


def run_scenario(cluster_type, scenario) -> None:
    """scenario returns (has_bug, summary). Exits with 1 for the bug, 0 without it, and 2 for a failed setup."""
    try:
        with cluster_type(shard_count=1) as cluster:
            has_bug, summary = scenario(cluster)
    except SystemExit:
        sys.exit(2)
    print(summary)
    sys.exit(int(has_bug))
