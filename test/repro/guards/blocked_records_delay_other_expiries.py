"""Many blocked records in one shard delay the on_expiry of its other records far beyond 2 s, for as long as they stay blocked.

512,000 holds increment a balance that is no integer ("100.00"). The shard retries all of them at the same instant every 5 s,
ahead of every later timer. In the control the balance is an integer, and the measurement starts once all holds have expired.
"""
import time

from guard_cluster import Cluster, FramedClient, INCREMENT, IS_CONTROL, PUT, PUT_WITH_ON_EXPIRY, encode_operation, encode_request, run_script, wait_until

BATCH_COUNT, TRANSACTIONS_PER_BATCH, HOLDS_PER_TRANSACTION, SAMPLE_COUNT, TTL_MS = 200, 20, 128, 8, 700


def put_holds(client):
    refund = [encode_operation(INCREMENT, b"{a}balance", delta=1)]
    for batch_index in range(BATCH_COUNT):
        transactions = [[encode_operation(PUT_WITH_ON_EXPIRY, b"{a}%x/%x/%x" % (batch_index, transaction_index, index), b"1", ttl_ms=1, on_expiry=refund)
                         for index in range(HOLDS_PER_TRANSACTION)] for transaction_index in range(TRANSACTIONS_PER_BATCH)]
        client.apply_requests([encode_request(puts, other_fields=client.encode_session()) for puts in transactions])


def measure_delay_s(cluster, client, number):
    """Reads only the key that the on_expiry puts, because a read of the hold would run it."""
    marker = f"{{b}}marker/{number}"
    hold = encode_operation(PUT_WITH_ON_EXPIRY, b"{b}hold", b"1", ttl_ms=TTL_MS, on_expiry=[encode_operation(PUT, marker.encode(), b"1")])
    client.apply_requests([encode_request([hold], other_fields=client.encode_session())])
    deadline = time.monotonic() + TTL_MS / 1000
    while cluster.get_value(marker) is None and time.monotonic() < deadline + 20:
        time.sleep(0.05)
    return round(time.monotonic() - deadline, 1)


def main():
    with Cluster(shard_count=1, server_flags=["--memory-budget", "1GiB", "--log-retention-budget", "640MiB"]) as cluster:
        client = FramedClient(cluster, 0)
        client.apply_requests([encode_request([encode_operation(PUT, b"{a}balance", b"0" if IS_CONTROL else b"100.00")])])
        put_holds(client)
        hold_count = BATCH_COUNT * TRANSACTIONS_PER_BATCH * HOLDS_PER_TRANSACTION
        wait_until(lambda: cluster.get_value("{a}balance") in (b"100.00", b"%d" % hold_count), 60, "the holds have not expired")
        time.sleep(15)
        delays_s = [measure_delay_s(cluster, client, number) for number in range(SAMPLE_COUNT)]
        return sum(delay_s > 2 for delay_s in delays_s) > 1, f"expected the on_expiry of other holds within 2 s, actual delays in seconds {delays_s}"


run_script(main)
