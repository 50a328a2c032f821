"""An administrator's ReadLog of 16 MiB of empty positions is decoded without a charge, and exceeds the memory budget.

With --control, the message has one position.
"""
import time

from guard_cluster import IS_CONTROL, MIB, Cluster, encode_bytes, run_script
from http2_connection import HTTP2Connection, encode_message

MEMORY_BUDGET_MIB, TIMEOUT_S = 256, 20


def main() -> tuple[bool, str]:
    with Cluster(server_flags=["--memory-budget", f"{MEMORY_BUDGET_MIB}MiB", "--log-segment-size", "4MiB"], uses_tls=True) as cluster:
        connection = HTTP2Connection(cluster, None)
        connection.open_stream("/onelog.node.v1.Log/ReadLog")
        connection.send_data(encode_message(encode_bytes(2, b"") * (1 if IS_CONTROL else 8 * MIB)), True)
        deadline = time.monotonic() + TIMEOUT_S
        while (peak_mib := cluster.get_peak_memory_mib(0)) <= MEMORY_BUDGET_MIB and time.monotonic() < deadline:
            time.sleep(0.1)
        return peak_mib > MEMORY_BUDGET_MIB, f"expected a peak resident size of at most {MEMORY_BUDGET_MIB} MiB, actual {peak_mib} MiB"


run_script(main)
