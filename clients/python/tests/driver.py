"""The driver of test/conformance. Its argument selects the client: threads or asyncio."""

import asyncio
import base64
import os
import ssl
import sys
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import timedelta
from typing import Any

import onelog
from onelog.v1 import kv_pb2 as kv

BOUNDS = ("min", "max")
ENDPOINTS = os.environ["ONELOG_ENDPOINTS"]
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


def add_result(response: kv.Response, result: Any) -> None:
    if isinstance(result, onelog.Resolution):
        set_outcome(response, response.resolution, result.error)
        add_result(response, result.records)
    elif isinstance(result, onelog.Record):
        expires_at_ms = round(result.expires_at.timestamp() * 1000) if result.expires_at else 0
        response.results.add(key=result.key.encode(), value=result.value, counter=result.counter,
                             version=result.version, expires_at_ms=expires_at_ms)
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
    sys.stdout.buffer.write(base64.b64encode(response.SerializeToString()) + b"\n")
    sys.stdout.buffer.flush()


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

    with ThreadPoolExecutor(100) as pool:
        with onelog.Client.connect(ENDPOINTS, tls=load_tls(), timeout=600) as client:
            print("ready", flush=True)
            for line in sys.stdin.buffer:
                pool.submit(execute_line, line)


async def serve_with_asyncio() -> None:
    async def execute_line(line: bytes) -> None:
        with answer_request(line) as (request, response):
            result = call_method(client, request)
            add_result(response, [record async for record in result] if request.HasField("scan") else await result)

    async with asyncio.TaskGroup() as group:
        async with await onelog.AsyncClient.connect(ENDPOINTS, tls=load_tls(), timeout=600) as client:
            print("ready", flush=True)
            while line := await asyncio.to_thread(sys.stdin.buffer.readline):
                group.create_task(execute_line(line))


if sys.argv[1] == "threads":
    serve_with_threads()
else:
    asyncio.run(serve_with_asyncio())
