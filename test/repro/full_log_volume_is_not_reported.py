"""Promises (docs/reference/status.md, docs/runbooks/disk-nearly-full.md): `status --check` fails if a disk is full, and an alert precedes that.

`log/` is a volume of its own, as docs/operate/repair.md allows. Another program's file fills it on all nodes. `status --check` passes, and the
metrics of the alert show free space. A few MiB of writes later, all shards stall. With --control, the file fills the volume of `tables/`.
"""
import os
import re
import time

from cluster import SMALL_BUDGETS
from known_fleet import IS_CONTROL, Fleet, enter_namespaces, require_setup, run_main

VALUE_SIZE, MAX_PUT_COUNT = 50_000, 400


def fill_volume(path: str) -> None:
    usage = os.statvfs(path)
    with open(os.path.join(path, "other-program"), "wb") as file:
        os.posix_fallocate(file.fileno(), 0, usage.f_bavail * usage.f_frsize)


def main() -> tuple[bool, str]:
    with Fleet(3, ["--cpus", "2", "--memory-budget", "512MiB", *SMALL_BUDGETS]) as fleet:
        for node_id in fleet.node_ids:
            for name in ("log", "tables"):
                fleet.mount_directory(f"node{node_id}/{name}", "-t", "tmpfs", "-o", "size=96m", "tmpfs")
        fleet.create_cluster(shard_count=4, replica_count=3)
        time.sleep(2)
        for node_id in fleet.node_ids:
            fill_volume(fleet.get_path(f"node{node_id}/{'tables' if IS_CONTROL else 'log'}"))
        time.sleep(10)
        is_healthy, metrics = fleet.is_healthy(), fleet.send_request(1, "GET", "/metrics")[1].decode()
        free_bytes = re.search(r"^onelog_disk_free_bytes\S* (\S+)", metrics, re.MULTILINE)
        require_setup(free_bytes, "the metrics lack onelog_disk_free_bytes")
        for put_count in range(MAX_PUT_COUNT):
            status, body, _ = fleet.send_request(1, "PUT", f"/v1/kv/key{put_count}?timeout=2s", os.urandom(VALUE_SIZE))
            if status != 200:
                print(f"put {put_count}: status {status} {body[:120]!r}")
                break
        return is_healthy, (f"expected that status --check fails with 0 free bytes, got that it {'passes' if is_healthy else 'fails'}, "
                            f"with onelog_disk_free_bytes {float(free_bytes[1]):.0f}")


enter_namespaces("--mount")
run_main(main)
