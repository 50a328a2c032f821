"""With disks from before the upgrade to format version 6, `trust-disks` begins no new history: a captured hold is refunded.

The disks of the previous release are copied with an open hold. The cluster is upgraded, and the hold is captured. All nodes lose
power, and two start from the copies. Expected: after `trust-disks`, the hold waits for `resume`.
With --control, the copies are from after the upgrade.
"""
import json
import os
import shutil
import signal
import time

from cluster import BINARY, build_release
from known_fleet import IS_CONTROL, Fleet, log_step, require_setup, run_main, wait_for_setup

TTL_S = 20
BALANCE_KEY, HOLD_KEY = "{acct:7}/balance", "{acct:7}/hold/20"


def require_command(fleet: Fleet, *arguments: str) -> str:
    result = fleet.run_command(*arguments)
    require_setup(result.returncode == 0, f"{arguments[0]} exited {result.returncode}: {result.stderr[-200:]}")
    return str(result.stdout + result.stderr)


def copy_disks(fleet: Fleet) -> None:
    fleet.kill_nodes(fleet.node_ids, signal.SIGTERM)
    for node_id in fleet.node_ids:
        fleet.copy_directory(node_id, f"copy{node_id}")
    fleet.start_nodes(fleet.node_ids)
    fleet.wait_until_healthy()


def put_value(fleet: Fleet, value: str) -> str:
    return str(json.loads(require_command(fleet, "put", "{acct:7}/name", value, "--json"))["version"])


def main() -> tuple[bool, str]:
    with Fleet(3, binary=build_release("992f56b7")) as fleet:
        fleet.create_cluster(1, 3)
        expiry_time = time.monotonic() + TTL_S
        require_command(fleet, "put", HOLD_KEY, "25", "--ttl", f"{TTL_S}s", "--on-expiry", json.dumps([{"increment": {"key": BALANCE_KEY, "delta": 25}}]))
        if not IS_CONTROL:
            copy_disks(fleet)
        fleet.binary = BINARY
        for node_id in fleet.node_ids:
            fleet.kill_nodes([node_id], signal.SIGTERM)
            fleet.start_nodes([node_id])
            fleet.wait_until_healthy()
        wait_for_setup(lambda: fleet.get_status().get("format_version") == 6, 20, "the format version has not risen")
        if IS_CONTROL:
            time.sleep(1)
            copy_disks(fleet)
        lost_version = put_value(fleet, "lost")
        require_command(fleet, "txn", json.dumps({"operations": [{"delete": {"key": HOLD_KEY, "if_present": True}}]}))

        fleet.kill_nodes(fleet.node_ids)
        fleet.remove_markers(fleet.node_ids)
        for node_id in (1, 2):
            shutil.rmtree(fleet.get_path(node_id))
            os.rename(fleet.get_path(f"copy{node_id}"), fleet.get_path(node_id))
        fleet.start_nodes([1, 2])
        wait_for_setup(lambda: fleet.get_status().get("waiting_replicas"), 30, "no replica waits")
        output = require_command(fleet, "trust-disks", "--accept-data-loss")
        log_step(f"trust-disks: {output}")
        log_step(f"the lost write had version {lost_version}, and the next has {put_value(fleet, 'next')}")
        time.sleep(max(expiry_time - time.monotonic(), 0) + 13)
        balance = fleet.read_counter([1, 2], BALANCE_KEY)
        return balance != 0, f"expected no refund before resume, got the balance {balance}"


run_main(main)
