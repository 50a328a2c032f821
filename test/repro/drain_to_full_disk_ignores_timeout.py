"""node drain neither finishes nor fails after --timeout while a destination's disk is full.

Expected: the command with --timeout 10s ends within 50 s. With --control, the disk is not filled.
"""
import os
import subprocess
import time

from known_fleet import DEFAULT_FLAGS, IS_CONTROL, Fleet, enter_namespaces, run_main


def main():
    with Fleet(7, [*DEFAULT_FLAGS, "--zone", "z"]) as fleet:
        fleet.mount_directory(3, "-t", "tmpfs", "-o", "size=300m", "tmpfs")
        fleet.create_cluster(shard_count=16)
        for index in range(32):
            fleet.increment_key(fleet.node_ids, f"key{index}")
        for index in range(0 if IS_CONTROL else 6):
            block_count = max(os.statvfs(fleet.get_path(3)).f_bavail // 16 - 8, 0)
            subprocess.run(["dd", "if=/dev/zero", f"of={fleet.get_path(3)}/filler{index}", "bs=64k", f"count={block_count}"], capture_output=True)
            time.sleep(1)
        try:
            result = fleet.run_command("node", "drain", "2", "--timeout", "10s", timeout_s=50)
        except subprocess.TimeoutExpired as error:
            print((error.stderr or b"").decode()[-900:])
            return True, "expected node drain to end within 50 s, but it still runs"
        print(result.stderr[-900:])
        return False, f"expected node drain to end within 50 s, got exit status {result.returncode}"


enter_namespaces("--mount")
run_main(main)
