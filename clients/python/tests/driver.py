"""The driver of test/conformance. Its first argument selects the client: threads or asyncio."""

import asyncio
import base64
import os
import ssl
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import datetime, timedelta
from typing import Any

import onelog
from onelog.v1 import feed_pb2 as feed, kv_pb2 as kv

# With PYTHONUNBUFFERED, a write to sys.stdout.buffer can be partial.
OUTPUT = open(sys.stdout.fileno(), "wb", closefd=False)
BOUNDS = ("min", "max")
ENDPOINTS, TIMEOUT = os.environ["ONELOG_ENDPOINTS"], int(os.environ["ONELOG_TIMEOUT_MS"]) / 1000
FIRST_BATCH_DELAY = int(os.environ["ONELOG_FIRST_BATCH_DELAY_MS"]) / 1000
OPERATION_CLASSES: dict[str, Any] = {
    "get": onelog.Get, "put": onelog.Put, "delete": onelog.Delete, "increment": onelog.Increment,
    "check": onelog.Check, "append": onelog.Append,
}


def describe_operation(operation: kv.Operation) -> tuple[str, list[Any], dict[str, Any]]:
    """Returns the name and the arguments of the operation's method."""
    name = kv.OperationType.Name(operation.type).lower().split("_")[2]
    options: dict[str, Any] = {field.name: value for field, value in operation.ListFields() if field.name in BOUNDS}
    if operation.condition:
        condition = kv.Condition.Name(operation.condition).lower().removeprefix("condition_")
        options["if_" + condition] = getattr(operation, "expected_" + condition, True)
    if operation.omits_results:
        options["omit_result"] = True
    if operation.ttl_ms:
        options["ttl"] = timedelta(milliseconds=operation.ttl_ms)
    if operation.on_expiry:
        options["on_expiry"] = list(map(create_operation, kv.OperationList.FromString(operation.on_expiry).operations))
    extras = {"put": operation.value, "append": operation.value, "increment": operation.delta}
    return name, [operation.key.decode(), *([extras[name]] if name in extras else [])], options


def create_operation(operation: kv.Operation) -> Any:
    name, arguments, options = describe_operation(operation)
    return OPERATION_CLASSES[name](*arguments, **options)


def call_method(client: Any, request: kv.Request) -> Any:
    options: dict[str, Any] = {"timeout": request.timeout_ms / 1000}
    if consistency := request.consistency or request.scan.consistency:
        options["consistency"] = kv.Consistency.Name(consistency).lower().removeprefix("consistency_")
    if request.HasField("idempotency"):
        options["idempotency_key"] = request.idempotency.key.decode()
    if request.idempotency.retention_ms:
        options["retention"] = timedelta(milliseconds=request.idempotency.retention_ms)
    if request.HasField("scan"):
        scan = request.scan
        return client.scan(scan.prefix.decode(), start_after=scan.start_after.decode(), reverse=scan.reverse,
                           end_before=scan.end_before.decode(), limit=scan.limit or None, **options)
    if len(request.operations) != 1 or request.operations[0].type == kv.OPERATION_TYPE_CHECK:
        return client.transact(list(map(create_operation, request.operations)), **options)
    name, arguments, operation_options = describe_operation(request.operations[0])
    return getattr(client, name)(*arguments, **operation_options, **options)


def convert_time(time: datetime | None) -> int:
    return round(time.timestamp() * 1000) if time else 0


def print_message(message: Any) -> None:
    OUTPUT.write(base64.b64encode(message.SerializeToString()) + b"\n")
    OUTPUT.flush()


def add_result(response: kv.Response, result: Any) -> None:
    if isinstance(result, onelog.Resolution):
        set_outcome(response, response.resolution, result.error)
        add_result(response, result.records)
    elif isinstance(result, onelog.Record):
        response.results.add(key=result.key.encode(), value=result.value, counter=result.counter,
                             version=result.version, expires_at_ms=convert_time(result.expires_at),
                             is_erased=result.is_erased, is_omitted=result.is_omitted)
    elif result is None:
        response.results.add()
    else:
        for record in result:
            add_result(response, record)


def set_outcome(response: kv.Response, status: kv.Response | kv.Resolution, error: onelog.OneLogError | None) -> None:
    status.outcome = kv.OUTCOME_APPLIED
    if isinstance(error, onelog.ConditionFailedError):
        status.outcome, response.failed_index = kv.OUTCOME_CONDITION_FAILED, error.index
        add_result(response, error.current)
    elif isinstance(error, onelog.RequestError):
        status.outcome = kv.OUTCOME_NOT_APPLIED if isinstance(error, onelog.NotAppliedError) else kv.OUTCOME_UNKNOWN
        status.error.code, status.error.message = kv.ErrorCode.Value("ERROR_CODE_" + error.code.upper()), error.message
        status.error.reason = kv.RefusalReason.Value("REFUSAL_REASON_" + (error.reason or "unspecified").upper())


@contextmanager
def answer_request(line: bytes) -> Iterator[tuple[kv.Request, kv.Response]]:
    request = kv.Request.FromString(base64.b64decode(line))
    response = kv.Response(id=request.id, outcome=kv.OUTCOME_APPLIED)
    try:
        yield request, response
    except onelog.OneLogError as error:
        set_outcome(response, response, error)
    except Exception as error:
        response.outcome, response.error.message = kv.OUTCOME_UNSPECIFIED, repr(error)
    print_message(response)


@contextmanager
def read_changes(client: Any) -> Iterator[Any]:
    request = feed.ChangesRequest.FromString(base64.b64decode(sys.argv[2]))
    try:
        yield client.read_changes(request.prefix.decode(), cursor=request.cursor, from_snapshot=request.from_snapshot,
                                  consumer_index=request.consumer_index, consumer_count=request.consumer_count)
    except onelog.NotAppliedError as error:
        print_message(feed.ChangeBatch(failure=feed.FeedFailure(code=error.code, message=error.message)))


def print_batch(batch: onelog.ChangeBatch) -> None:
    message = feed.ChangeBatch(cursor=batch.cursor)
    if batch.cut_time:
        message.cut.time_ms = convert_time(batch.cut_time)
    for source in batch.change_sets:
        changes = message.change_sets.add(
            shard=source.shard, index=source.log_index, time_ms=convert_time(source.time),
            idempotency_key=source.idempotency_key.encode(), transaction_id=source.transaction_id,
            is_snapshot=source.is_snapshot, erased_partition_key=source.erased_partition_key.encode()).changes
        for change in source.changes:
            changes.add(type="TYPE_" + change.type.upper(), key=change.key.encode(), value=change.value,
                        delta=change.delta, version=change.version, expires_at_ms=convert_time(change.expires_at),
                        has_on_expiry=change.has_on_expiry)
    print_message(message)


def load_tls() -> ssl.SSLContext | None:
    if not os.environ["ONELOG_TLS_CA"]:
        return None
    tls = ssl.create_default_context(cafile=os.environ["ONELOG_TLS_CA"])
    tls.load_cert_chain(os.environ["ONELOG_TLS_CERT"], os.environ["ONELOG_TLS_KEY"])
    return tls


def serve_with_threads() -> None:
    def execute_line(line: bytes) -> None:
        with answer_request(line) as (request, response):
            add_result(response, call_method(client, request))

    def print_changes() -> None:
        with read_changes(client) as batches:
            for index, batch in enumerate(batches):
                print_batch(batch)
                time.sleep(0 if index else FIRST_BATCH_DELAY)

    with ThreadPoolExecutor(100) as pool:
        with onelog.Client.connect(ENDPOINTS, tls=load_tls(), timeout=TIMEOUT) as client:
            print("ready", flush=True)
            changes = [pool.submit(print_changes) for _ in sys.argv[2:]]
            for line in sys.stdin.buffer:
                pool.submit(execute_line, line)
        for future in changes:
            future.result()


async def serve_with_asyncio() -> None:
    async def execute_line(line: bytes) -> None:
        with answer_request(line) as (request, response):
            result = call_method(client, request)
            add_result(response, [record async for record in result] if request.HasField("scan") else await result)

    async def print_changes() -> None:
        with read_changes(client) as batches:
            delay = FIRST_BATCH_DELAY
            async for batch in batches:
                print_batch(batch)
                await asyncio.sleep(delay)
                delay = 0

    lines = asyncio.StreamReader(limit=64 << 20)
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(lines), sys.stdin)
    async with asyncio.TaskGroup() as group:
        async with await onelog.AsyncClient.connect(ENDPOINTS, tls=load_tls(), timeout=TIMEOUT) as client:
            print("ready", flush=True)
            if sys.argv[2:]:
                group.create_task(print_changes())
            while line := await lines.readline():
                group.create_task(execute_line(line))


if sys.argv[1] == "threads":
    serve_with_threads()
else:
    asyncio.run(serve_with_asyncio())
