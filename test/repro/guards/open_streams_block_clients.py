"""A certificate without a role opens 2,000 health watches, which hold the node's whole budget for gRPC calls.

With --control, it opens two.
"""
import time

from guard_cluster import IS_CONTROL, Cluster, run_script
from http2_connection import HTTP2Connection, encode_message


def main() -> tuple[bool, str]:
    with Cluster(server_flags=["--memory-budget", "256MiB", "--log-segment-size", "4MiB"], uses_tls=True) as cluster:
        cluster.issue_certificate("client", "monitor")
        for _ in range(2):
            connection = HTTP2Connection(cluster, "monitor")
            for _ in range(1 if IS_CONTROL else 1000):
                connection.open_stream("/grpc.health.v1.Health/Watch")
                connection.send_data(encode_message(b""), True)
            connection.start_reading()
        time.sleep(5)
        result = cluster.run_command("put", "key", "value", "--timeout", "5s")
        return result.returncode != 0, f"expected exit status 0 from an administrator's put, actual {result.returncode} {result.stderr.strip()[-120:]!r}"


run_script(main)
