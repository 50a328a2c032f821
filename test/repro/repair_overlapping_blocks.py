"""Promise: a damaged replica is repaired without an operator, "however many nodes are affected, while every record
is readable on some replica that is up to date" (docs/operations.md, "Damaged replicas").

Each of five replicas gets one flipped bit, in another record of another flush, so every record has at least four
intact copies. --two-down stops two nodes instead of damaging them. --control leaves one replica intact.
"""
import os
import subprocess
import sys
import time

from cluster import BINARY, Cluster, format_path
from storage_common import find_bytes, find_partition_key, flip_bit, get_shard, get_status, put_records, require_setup, wait_for_setup

FLAGS = ["--memory-budget", "768MiB", "--cpus", "2", "--workers", "1",
         "--log-segment-size", "512KiB", "--log-replay-budget", "4MiB", "--log-retention-budget", "8MiB"]
DAMAGED_COUNT = 4 if "--control" in sys.argv else 3 if "--two-down" in sys.argv else 5
SHARD_COUNT, TIMEOUT_S = 16, 45

with Cluster(5, SHARD_COUNT, FLAGS) as cluster:
    def find_record(index: int, value: bytes) -> list:
        return find_bytes(os.path.join(cluster.nodes[index]["data_dir"], "tables"), ".sst", value[40:60])

    wait_for_setup(lambda: get_status(cluster).get("healthy"), 30, "the cluster is not healthy")
    keys = (key for key in map("account{}".format, range(1 << 20)) if get_shard(key, SHARD_COUNT) == 1)
    batches = [[(next(keys), os.urandom(100)) for _ in range(30)] for _ in range(6)]
    filler_keys = ["{%s}/filler" % find_partition_key(shard, SHARD_COUNT) for shard in range(2, SHARD_COUNT + 1)]

    def flush_batch(batch: list) -> bool:
        """Grows the log through the other shards, until shard 1 flushes. No shard flushes often enough for a compaction."""
        put_records(cluster, [(key, os.urandom(16384)) for key in filler_keys])
        return all(find_record(index, batch[15][1]) for index in range(5))

    for batch in batches:
        put_records(cluster, batch)
        wait_for_setup(lambda: flush_batch(batch), 20, "a batch is not flushed")
    # The restart empties the block caches.
    cluster.kill_nodes(range(5))
    for index in range(DAMAGED_COUNT):
        matches = find_record(index, batches[index][15][1])
        require_setup(len(matches) == 1, f"the record is in {len(matches)} tables of node {index}")
        flip_bit(*matches[0])
    cluster.start_nodes(range(3 if "--two-down" in sys.argv else 5))
    wait_for_setup(lambda: get_status(cluster).get("all_shards_have_leader"), 30, "a shard has no leader after the restart")
    time.sleep(2)

    # verify reads every table, so each node finds its damage.
    subprocess.run([BINARY, "verify", "--timeout", "10s", "--endpoints", cluster.get_endpoints()], capture_output=True)
    start_time = time.monotonic()
    while (damaged := get_status(cluster)["damaged_replicas"]) and time.monotonic() - start_time < TIMEOUT_S:
        time.sleep(1)
    records = [batch[15] for batch in batches]
    failed_count = sum(cluster.send_request(0, "GET", format_path("kv", key), timeout_s=7)[:2] != (200, value) for key, value in records)
    backup = subprocess.run([BINARY, "backup", "--timeout", "10s", "--endpoints", cluster.get_endpoints(), os.path.join(cluster.directory, "backup")],
                            capture_output=True, text=True)
    print(f"backup exited with {backup.returncode}: {backup.stderr.strip()[-200:]}")
    print(f"expected 0 damaged replicas and 0 failed gets, got {len(damaged)} damaged replicas and {failed_count} of {len(records)} "
          f"failed gets after {time.monotonic() - start_time:.0f} s")
    sys.exit(1 if damaged or failed_count else 0)
