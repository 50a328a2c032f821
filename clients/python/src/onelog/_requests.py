"""The methods of both clients, as functions that return a request and the decoder of its response."""

from collections.abc import Callable, Iterator, Sequence
from datetime import timedelta
from typing import Literal, NamedTuple, TypeVar

from ._errors import NotAppliedError, OneLogError, create_error
from ._operations import Append, Delete, Get, Increment, Operation, Put, convert_duration
from ._records import Record, create_record, encode_text
from .v1 import kv_pb2 as kv

T = TypeVar("T")
# A request, its timeout in seconds or None for the client's default, and the decoder.
Plan = tuple[kv.Request, float | None, Callable[[kv.Response], T]]

Consistency = Literal["linearizable", "follower", "stale"]

_SCAN_PAGE_LIMIT = 1000


class Resolution(NamedTuple):
    """The final result of the write with an idempotency key."""

    error: OneLogError | None
    """None if the write was applied. Otherwise its own error, or a NotAppliedError with the code "cancelled"."""
    records: list[Record]
    """The results of an applied write. Only an append has a key. They need permission to read every key."""


def _check_outcome(response: kv.Response, operations: Sequence[Operation] = ()) -> None:
    if response.outcome != kv.OUTCOME_APPLIED:
        raise create_error(response.outcome, response.error, response, [operation.key for operation in operations])


def _convert_consistency(consistency: Consistency) -> kv.Consistency:
    number: kv.Consistency = kv.Consistency.Value("CONSISTENCY_" + consistency.upper())
    return number


def _create_request(
    operations: Sequence[Operation], idempotency_key: str | None, retention: timedelta | None
) -> kv.Request:
    request = kv.Request()
    request.operations.extend([operation._message for operation in operations])
    if idempotency_key is not None:
        request.idempotency.key = encode_text(idempotency_key)
    if retention is not None:
        request.idempotency.retention_ms = convert_duration("retention", retention)
    return request


def _plan_operation(
    operation: Operation, idempotency_key: str | None, retention: timedelta | None, timeout: float | None
) -> Plan[Record]:
    def decode(response: kv.Response) -> Record:
        _check_outcome(response, (operation,))
        return create_record(operation.key, response.results[0])

    return _create_request((operation,), idempotency_key, retention), timeout, decode


def get(key: str, *, consistency: Consistency = "linearizable", timeout: float | None = None) -> Plan[Record | None]:
    """Returns the record of key, or None if it is absent."""
    request, _, decode_record = _plan_operation(Get(key), None, None, None)
    request.consistency = _convert_consistency(consistency)

    def decode(response: kv.Response) -> Record | None:
        record = decode_record(response)
        return record if record.version else None

    return request, timeout, decode


def put(
    key: str, value: bytes | str, *, ttl: timedelta | None = None, on_expiry: Sequence[Operation] = (),
    if_absent: bool = False, if_present: bool = False, if_version: int | None = None,
    if_value: bytes | str | None = None,
    idempotency_key: str | None = None, retention: timedelta | None = None, timeout: float | None = None,
) -> Plan[Record]:
    """Executes a Put, and returns the new version. With if_version or if_value, it is a compare-and-set."""
    operation = Put(key, value, ttl=ttl, on_expiry=on_expiry, if_absent=if_absent, if_present=if_present,
                    if_version=if_version, if_value=if_value)
    return _plan_operation(operation, idempotency_key, retention, timeout)


def delete(
    key: str, *, if_absent: bool = False, if_present: bool = False, if_version: int | None = None,
    if_value: bytes | str | None = None,
    idempotency_key: str | None = None, retention: timedelta | None = None, timeout: float | None = None,
) -> Plan[None]:
    """Executes a Delete."""
    operations = (Delete(key, if_absent=if_absent, if_present=if_present, if_version=if_version, if_value=if_value),)
    request = _create_request(operations, idempotency_key, retention)
    return request, timeout, lambda response: _check_outcome(response, operations)


def increment(
    key: str, delta: int, *, min: int | None = None, max: int | None = None, if_present: bool = False,
    ttl: timedelta | None = None, omit_result: bool = False,
    idempotency_key: str | None = None, retention: timedelta | None = None, timeout: float | None = None,
) -> Plan[Record]:
    """Executes an Increment, and returns the new counter and version."""
    operation = Increment(key, delta, min=min, max=max, if_present=if_present, ttl=ttl, omit_result=omit_result)
    return _plan_operation(operation, idempotency_key, retention, timeout)


def append(
    prefix: str, value: bytes | str, *, ttl: timedelta | None = None,
    idempotency_key: str | None = None, retention: timedelta | None = None, timeout: float | None = None,
) -> Plan[Record]:
    """Executes an Append, and returns the new record's key and version."""
    return _plan_operation(Append(prefix, value, ttl=ttl), idempotency_key, retention, timeout)


def erase(
    key: str, *, idempotency_key: str | None = None, retention: timedelta | None = None, timeout: float | None = None
) -> Plan[None]:
    """Removes every record of the partition of key, without running on_expiry, and the values in its stored results."""
    request = _create_request((Operation(kv.OPERATION_TYPE_ERASE, key),), idempotency_key, retention)
    return request, timeout, _check_outcome


def transact(
    operations: Sequence[Operation], *,
    idempotency_key: str | None = None, retention: timedelta | None = None, timeout: float | None = None,
) -> Plan[list[Record]]:
    """Applies all operations or none, and returns one record for each. Later operations see earlier ones.

    The keys can be in any shards. The first operation's partition key scopes idempotency_key.
    """
    steps = tuple(operations)

    def decode(response: kv.Response) -> list[Record]:
        _check_outcome(response, steps)
        return [create_record(operation.key, result) for operation, result in zip(steps, response.results)]

    return _create_request(steps, idempotency_key, retention), timeout, decode


def resolve(
    key: str, idempotency_key: str, *, retention: timedelta | None = None, timeout: float | None = None
) -> Plan[Resolution]:
    """Returns the result of the write with idempotency_key in the partition of key, or else cancels that write.

    Call it within the write's retention, after which an applied write counts as cancelled. An exception means that
    nothing was learned. key must be in the partition of the write's first operation. Any other partition answers
    cancelled, even for an applied write.
    """
    def decode(response: kv.Response) -> Resolution:
        _check_outcome(response)
        if response.resolution.outcome != kv.OUTCOME_APPLIED:
            return Resolution(create_error(response.resolution.outcome, response.resolution.error, response, []), [])
        return Resolution(None, [create_record("", result) for result in response.results])

    return _create_request((Operation(kv.OPERATION_TYPE_RESOLVE, key),), idempotency_key, retention), timeout, decode


def scan(
    prefix: str, *, start_after: str = "", end_before: str = "", reverse: bool = False, limit: int | None = None,
    consistency: Consistency = "linearizable", timeout: float | None = None,
) -> Iterator[Plan[list[Record]]]:
    """Iterates in key order over up to limit records with prefix, which must contain a complete partition key.

    Each page of up to 1,000 records is consistent by itself, and has its own timeout.
    """
    remaining_count = 2**64 if limit is None else limit
    if remaining_count < 0:
        raise ValueError(f"limit is {limit}, expected at least 0")
    page = kv.ScanRequest(
        prefix=encode_text(prefix), start_after=encode_text(start_after), end_before=encode_text(end_before),
        reverse=reverse, consistency=_convert_consistency(consistency), allow_empty=True)

    def decode(response: kv.Response) -> list[Record]:
        nonlocal remaining_count
        _check_outcome(response)
        if (reverse or end_before) and not response.is_ranged:
            raise NotAppliedError("invalid", None, "reverse and end_before need format version 5: upgrade every node")
        remaining_count = remaining_count - len(response.results) if response.more else 0
        if response.more and reverse:
            page.end_before = response.next_end_before or response.results[-1].key
        elif response.more:
            page.start_after = response.next_start_after or response.results[-1].key
        return [create_record("", result) for result in response.results]

    while remaining_count:
        page.limit = min(remaining_count, _SCAN_PAGE_LIMIT)
        yield kv.Request(scan=page), timeout, decode
