"""A small ledger: a transfer, a hold with a capture, a statement, and an unknown outcome.

Usage: ledger.py [CUSTOMER SHOP]. Each write has an idempotency key, so a second run moves no money.
"""

import os
import sys
import time
from datetime import timedelta

from onelog import (
    Append, Client, ConditionFailedError, Increment, NotAppliedError, Operation, Put, Record, UnknownOutcomeError,
)


def commit_step(client: Client, idempotency_key: str, operations: list[Operation]) -> list[Record]:
    """Repeats a transaction until it is applied or declined. An unknown outcome is no failure."""
    for attempt in range(10):
        try:
            return client.transact(operations, idempotency_key=idempotency_key, timeout=10)
        except UnknownOutcomeError:
            print(f"{idempotency_key}: outcome unknown, repeating")
        except NotAppliedError as error:
            if error.code not in ("overloaded", "unavailable", "timeout"):
                raise
        time.sleep(0.05 * 2**attempt)
    raise TimeoutError(f"{idempotency_key} is still pending: repeat or resolve it later")


def post_entry(account: str, amount: int, text: str) -> list[Operation]:
    """Changes a balance, which a debit may not make negative, and adds a line to the statement."""
    floor = 0 if amount < 0 else None
    return [Increment(f"{account}/balance", amount, min=floor), Append(f"{account}/entries/", f"{amount} {text}")]


def transfer_money(client: Client, transfer_id: str, source: str, destination: str, amount: int) -> None:
    try:
        operations = post_entry(source, -amount, transfer_id) + post_entry(destination, amount, transfer_id)
        print(f"{transfer_id}: balance {commit_step(client, transfer_id, operations)[0].counter}")
    except ConditionFailedError:
        print(f"{transfer_id}: declined")


def main() -> None:
    customer, shop = (f"{{acct:{name}}}" for name in sys.argv[1:] or ["alice", "shop"])
    with Client.connect(os.environ.get("ONELOG_ENDPOINTS", "127.0.0.1:7401")) as client:
        commit_step(client, "deposit-1", post_entry(customer, 100, "deposit-1"))
        transfer_money(client, "transfer-1", customer, shop, 30)
        transfer_money(client, "transfer-2", customer, shop, 500)

        # The hold of 25 refunds itself after 7 days, unless the capture of 20 replaces it first.
        hold, refund = f"{customer}/hold/1", post_entry(customer, 25, "refund-1")
        commit_step(client, "hold-1", [
            *post_entry(customer, -25, "hold-1"),
            Put(hold, "held", if_absent=True, ttl=timedelta(days=7), on_expiry=refund)])
        records = commit_step(client, "capture-1", [
            *post_entry(customer, 5, "capture-1"), *post_entry(shop, 20, "capture-1"),
            Put(hold, "captured", if_value="held")])
        print(f"capture-1: balance {records[0].counter}")

        for entry in client.scan(f"{customer}/entries/", reverse=True, limit=3):
            print(entry.value.decode())


if __name__ == "__main__":
    main()
