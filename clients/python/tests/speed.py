"""The program of BenchmarkIncrements in test/conformance. HTTP with asyncio needs aiohttp."""

import asyncio
import http.client
import os
import random
import statistics
import sys
import time
from collections.abc import Awaitable, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import onelog

VARIANT, PREFIX, CONCURRENCY, HTTP_ADDRESS = sys.argv[1], sys.argv[2], int(sys.argv[3]), "".join(sys.argv[4:])
START_TIME, SECONDS, BODY = time.monotonic() + 2, 3, b'{"delta": 1}'
END_TIME = START_TIME + SECONDS
# Beyond this concurrency, one thread submits groups of calls, as docs/develop/python.md shows.
MAX_THREAD_COUNT = 256
warmup_latencies: list[float] = []
latencies: list[float] = []


def choose_keys() -> tuple[str, str]:
    return f"{PREFIX}{int(random.random() * 1000)}", f"{random.getrandbits(128):x}"


def generate_calls() -> Iterator[tuple[str, str]]:
    """Yields a key and an idempotency key, and measures the time until the next iteration."""
    while (call_time := time.monotonic()) < END_TIME:
        yield choose_keys()
        record_latency(call_time)


def record_latency(call_time: float) -> None:
    (latencies if call_time >= START_TIME else warmup_latencies).append(time.monotonic() - call_time)


def run_threads() -> None:
    def call_library(_: int) -> None:
        for key, identity in generate_calls():
            client.increment(key, 1, idempotency_key=identity)

    def submit_calls() -> None:
        while (call_time := time.monotonic()) < END_TIME:
            calls = (choose_keys() for _ in range(CONCURRENCY))
            futures = [client.submit([onelog.Increment(key, 1)], idempotency_key=identity) for key, identity in calls]
            for future in futures:
                future.result()
                record_latency(call_time)

    def call_http(_: int) -> None:
        connection = http.client.HTTPConnection(HTTP_ADDRESS)
        for key, identity in generate_calls():
            connection.request("POST", "/v1/increment/" + key, BODY, {"Idempotency-Key": identity})
            connection.getresponse().read()
        connection.close()

    with onelog.Client.connect(os.environ["ONELOG_ENDPOINTS"]) as client, ThreadPoolExecutor(CONCURRENCY) as pool:
        if CONCURRENCY > MAX_THREAD_COUNT:
            submit_calls()
        else:
            list(pool.map(call_http if HTTP_ADDRESS else call_library, range(CONCURRENCY)))


async def run_tasks() -> None:
    import aiohttp

    async def call_library() -> None:
        for key, identity in generate_calls():
            await client.increment(key, 1, idempotency_key=identity)

    async def call_http() -> None:
        for key, identity in generate_calls():
            async with session.post("/v1/increment/" + key, data=BODY, headers={"Idempotency-Key": identity}) as reply:
                await reply.read()

    call: Callable[[], Awaitable[None]] = call_http if HTTP_ADDRESS else call_library
    async with await onelog.AsyncClient.connect(os.environ["ONELOG_ENDPOINTS"]) as client:
        async with aiohttp.ClientSession(f"http://{HTTP_ADDRESS}" if HTTP_ADDRESS else None) as session:
            await asyncio.gather(*(call() for _ in range(CONCURRENCY)))


if VARIANT == "threads":
    run_threads()
else:
    asyncio.run(run_tasks())
print(len(warmup_latencies) + len(latencies), len(latencies) / SECONDS, statistics.median(latencies) * 1000)
