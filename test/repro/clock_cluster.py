"""A cluster of five nodes whose wall clocks a script can shift. The host's clock does not change."""
import json
import os
import signal
import subprocess
import sys
import time

from cluster import BINARY, Cluster, require, wait_until

ALL_NODES = range(5)


def run_scenario(cluster_type, scenario) -> None:
    """scenario returns (has_bug, summary). Exits with 1 for the bug, 0 without it, and 2 for a failed setup."""
    try:
        with cluster_type(shard_count=1) as cluster:
            has_bug, summary = scenario(cluster)
    except SystemExit:
        sys.exit(2)
    print(summary)
    sys.exit(int(has_bug))


class ClockCluster(Cluster):
    def restart_with_offset(self, offset_s: float) -> None:
        """Restarts all nodes as fault nodes, which are the server with an adjustable wall clock."""
        binary = os.path.join(self.directory, "faultnode")
        if not os.path.exists(binary):
            require(subprocess.run(["go", "build", "-o", binary, "./internal/testkit/faultnode/faultnode"]).returncode == 0, "the build of faultnode failed")
        self.kill_nodes(ALL_NODES)
        for node in self.nodes:
            node["command"][0] = binary
        self.set_wall_offset(ALL_NODES, offset_s)
        self.start_nodes(ALL_NODES)
        self.wait_ready(ALL_NODES)
        wait_until(lambda: self.run_command("status", "--check").returncode == 0, 30, "status --check fails")

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess:
        return subprocess.run([BINARY, *arguments, "--endpoints", self.get_endpoints()], capture_output=True, text=True)

    def set_wall_offset(self, indexes, offset_s: float) -> None:
        for index in indexes:
            with open(self.nodes[index]["data_dir"] + ".faults.json", "w") as file:
                json.dump({"ClockOffset": int(offset_s * 1e9)}, file)
            self.send_signal(index, signal.SIGUSR1)

    def put_with_ttl(self, key: str, ttl_s: float) -> float:
        """Returns a monotonic time that precedes the write."""
        start_time = time.monotonic()
        status = self.send_until_definite("PUT", f"/v1/kv/{key}?ttl={ttl_s}s", "value")[0]
        require(status == 200, f"put {key}: status {status}")
        return start_time

    def wait_until_absent(self, key: str, timeout_s: float) -> float:
        """Returns a monotonic time that follows the first linearizable read without the record."""
        deadline = time.monotonic() + timeout_s
        while self.get_value(key) is not None:
            require(time.monotonic() < deadline, f"{key} exists after {timeout_s} s")
            time.sleep(0.005)
        return time.monotonic()
