"""Authorize a payment: authorize.py ACCOUNT PAYMENT_ID AMOUNT. Run generate.sh first."""

import itertools
import os
import pathlib
import sys
import time

import grpc

sys.path.insert(0, str(pathlib.Path(__file__).parent / "generated"))
from onelog.v1 import kv_pb2, kv_pb2_grpc

ATTEMPT_TIMEOUT_SECONDS = 5
MAX_BACKOFF_SECONDS = 1
TRANSIENT_CODES = {
    grpc.StatusCode.UNAVAILABLE,
    grpc.StatusCode.UNKNOWN,
    grpc.StatusCode.DEADLINE_EXCEEDED,
    grpc.StatusCode.RESOURCE_EXHAUSTED,
}
# With this header, a node of another cluster refuses the call.
CLUSTER_ID = os.environ.get("ONELOG_CLUSTER_ID")
METADATA = [("onelog-cluster-id", CLUSTER_ID)] if CLUSTER_ID else []


def build_authorization(account: str, payment_id: str, amount: int) -> kv_pb2.TransactRequest:
    """Return the transaction that moves amount from the balance to the held funds."""
    prefix = f"{{acct:{account}}}/".encode()
    return kv_pb2.TransactRequest(
        idempotency=kv_pb2.Idempotency(key=f"authorize/{payment_id}".encode()),
        operations=[
            kv_pb2.Operation(
                type=kv_pb2.OPERATION_TYPE_PUT,
                key=prefix + f"payment/{payment_id}".encode(),
                value=f"authorized {amount}".encode(),
                condition=kv_pb2.CONDITION_ABSENT,
            ),
            kv_pb2.Operation(type=kv_pb2.OPERATION_TYPE_INCREMENT, key=prefix + b"balance", delta=-amount, min=0),
            kv_pb2.Operation(type=kv_pb2.OPERATION_TYPE_INCREMENT, key=prefix + b"held", delta=amount),
        ],
    )


def send_transaction(
    stubs: list[kv_pb2_grpc.KVStub], request: kv_pb2.TransactRequest, timeout_seconds: float
) -> kv_pb2.Response:
    """Try the nodes in turn for timeout_seconds. The idempotency key of request makes every retry safe."""
    deadline = time.monotonic() + timeout_seconds
    backoff_seconds = 0.05
    for stub in itertools.cycle(stubs):
        try:
            return stub.Transact(request, timeout=ATTEMPT_TIMEOUT_SECONDS, metadata=METADATA)
        except grpc.RpcError as error:
            if error.code() not in TRANSIENT_CODES or time.monotonic() >= deadline:
                raise
            time.sleep(backoff_seconds)
            backoff_seconds = min(2 * backoff_seconds, MAX_BACKOFF_SECONDS)


def run_command(arguments: list[str]) -> None:
    if len(arguments) != 3 or not arguments[2].isdecimal() or int(arguments[2]) == 0:
        sys.exit("usage: authorize.py ACCOUNT PAYMENT_ID AMOUNT, where AMOUNT is a positive integer")
    endpoints = os.environ.get("ONELOG_ENDPOINTS", "127.0.0.1:7401").split(",")
    stubs = [kv_pb2_grpc.KVStub(grpc.insecure_channel(endpoint)) for endpoint in endpoints]
    timeout_seconds = float(os.environ.get("TIMEOUT_SECONDS", "30"))
    request = build_authorization(arguments[0], arguments[1], int(arguments[2]))
    try:
        response = send_transaction(stubs, request, timeout_seconds)
    except grpc.RpcError as error:
        sys.exit(f"{error.code().name}: {error.details()}")
    if response.outcome == kv_pb2.OUTCOME_CONDITION_FAILED:
        sys.exit("declined: the payment already exists" if response.failed_index == 0 else "declined: insufficient funds")
    print("approved: balance", response.results[1].counter)


if __name__ == "__main__":
    run_command(sys.argv[1:])
