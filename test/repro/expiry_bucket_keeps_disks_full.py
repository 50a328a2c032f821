"""Promise (docs/runbooks/disk-nearly-full.md): writes resume by themselves once the records have expired.

Small records with a TTL of about a day fill three disks, and expire at the start of a bucket of the expiry histogram.
Cluster time then steps to a minute after their expiry. --control steps it past the end of the bucket. The nodes are fault nodes.
"""
import base64
import json
import os
import signal
import subprocess
import time

from cluster import SMALL_BUDGETS
from known_fleet import IS_CONTROL, Fleet, enter_namespaces, poll_until, require_setup, run_main, wait_for_setup

MIN_TTL_S, BUCKET_WIDTH_S, TIMEOUT_S = 86400, 2**22 / 1000, 25
# Larger values with a TTL are stored in runs, which have no histogram.
VALUE_SIZE = 200


def fill_disks(fleet, expiry_time):
    """Returns once puts have been refused for 12 s."""
    record_count, put_time = 0, time.monotonic()
    while time.monotonic() - put_time < 12:
        ttl = f"{expiry_time - time.time():.0f}s"
        puts = [{"put": {"key": f"{{hold{record_count}}}{index}", "value_base64": base64.b64encode(os.urandom(VALUE_SIZE)).decode(), "ttl": ttl}} for index in range(128)]
        status, body, _ = fleet.send_request(1, "POST", "/v1/txn", json.dumps({"operations": puts}), {"Idempotency-Key": f"hold{record_count}"})
        if status == 200:
            record_count, put_time = record_count + 1, time.monotonic()
        else:
            time.sleep(0.2)
    require_setup(record_count > 0 and b"disk_full" in body, f"put {record_count}: status {status} {body!r}, expected disk_full")


def main():
    with Fleet(3, ["--cpus", "2", "--memory-budget", "512MiB", *SMALL_BUDGETS]) as fleet:
        binary = fleet.get_path("faultnode")
        subprocess.run(["go", "build", "-o", binary, "./internal/testkit/faultnode/faultnode"], check=True)
        for node_id in fleet.node_ids:
            fleet.mount_directory(node_id, "-t", "tmpfs", "-o", "size=64m", "tmpfs")
        fleet.start_nodes(fleet.node_ids, binary)
        fleet.create_cluster(shard_count=8, replica_count=3)
        expiry_time = ((time.time() + MIN_TTL_S) // BUCKET_WIDTH_S + 1) * BUCKET_WIDTH_S
        fill_disks(fleet, expiry_time)
        offset_s = expiry_time + 60 + (BUCKET_WIDTH_S if IS_CONTROL else 0) - time.time()
        for node_id in fleet.node_ids:
            with open(fleet.get_path(node_id) + ".faults.json", "w") as file:
                json.dump({"ClockOffset": int(offset_s * 1e9)}, file)
        fleet.send_signal(fleet.node_ids, signal.SIGUSR1)
        wait_for_setup(lambda: fleet.run_command("accept-clock").returncode == 0 and fleet.send_request(1, "GET", "/v1/kv/%7Bhold0%7D0")[0] == 404, 30, "hold0 is not absent")
        is_applied = poll_until(lambda: fleet.send_request(1, "PUT", "/v1/kv/balance", "1")[0] == 200, TIMEOUT_S, 0.5)
        return not is_applied, f"expected a put within {TIMEOUT_S} s, got {'one' if is_applied else 'none'}"


enter_namespaces("--mount")
run_main(main)
