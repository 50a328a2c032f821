"""Nine flushes that hang without failing stop the writes of their node's other shards.

strace delays the syncs of the first nine tables after a start. Another shard then overwrites one key until the log has grown by two replay budgets.
Expected: every put to that shard succeeds. --control delays eight tables.
"""
import os
import pathlib
import subprocess

from cluster import format_path
from known_fleet import IS_CONTROL, Fleet, require_setup, run_main
from partition_keys import find_partition_key

FLAGS = ["--cpus", "2", "--workers", "1", "--memory-budget", "1GiB", "--log-segment-size", "512KiB", "--log-replay-budget", "16MiB"]
SHARD_COUNT, DELAYED_COUNT, PUT_COUNT = 16, 8 if IS_CONTROL else 9, 512


def main():
    with Fleet(1, FLAGS) as fleet:
        fleet.create_cluster(shard_count=SHARD_COUNT, replica_count=1)
        keys = {shard: "{%s}/key" % find_partition_key(shard, SHARD_COUNT) for shard in range(1, SHARD_COUNT + 1)}
        values = {shard: os.urandom(16 << 10) for shard in keys}
        paths = [pathlib.Path(fleet.get_path(1), "tables", "staging", f"{1 + index}.sst") for index in range(DELAYED_COUNT)]

        def put_value(shard: int, value: bytes, timeout_s: int) -> int:
            return fleet.send_request(1, "PUT", format_path("kv", keys[shard]) + f"?timeout={timeout_s}s", value, timeout_s=timeout_s + 5)[0]

        tracer = subprocess.Popen(["strace", "-f", "-o", os.devnull, "-p", str(fleet.processes[1].pid), "-e", "trace=fsync,fdatasync",
                                   "-e", "inject=fsync,fdatasync:delay_enter=300s", *(f"--trace-path={path}" for path in paths)], stderr=subprocess.PIPE)
        try:
            require_setup(b"attached" in tracer.stderr.readline(), "strace has not attached")
            for index in range(4000):
                if paths[-1].exists() and paths[-1].stat().st_size > 0:
                    break
                put_value(1 + index % SHARD_COUNT, values[1 + index % SHARD_COUNT], 1)
            require_setup(all(path.exists() for path in paths), f"fewer than {DELAYED_COUNT} flushes hang")
            staged = b"".join(path.read_bytes() for path in paths)
            intact_shard = next(shard for shard, value in values.items() if value[100:120] not in staged)
            for put_count in range(PUT_COUNT):
                if (status := put_value(intact_shard, os.urandom(64 << 10), 10)) != 200:
                    return True, f"expected {PUT_COUNT} puts to an intact shard, got {put_count} and then status {status} after 10 s"
            return False, f"expected {PUT_COUNT} puts to an intact shard, got {PUT_COUNT}"
        finally:
            tracer.kill()


run_main(main)
