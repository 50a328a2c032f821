"""Prints the objects that each call to a failed shard adds to a full garbage collection, and its duration in ms."""

import asyncio
import gc
import os
import time

import onelog

CALL_COUNT = 60_000


async def measure_collection() -> None:
    async with await onelog.AsyncClient.connect(os.environ["ONELOG_ENDPOINTS"], timeout=600) as client:
        earlier_count = len(gc.get_objects())
        tasks = [asyncio.ensure_future(client.get("blocked")) for _ in range(CALL_COUNT)]
        await asyncio.sleep(1)
        start_time = time.monotonic()
        gc.collect()
        duration = time.monotonic() - start_time
        print((len(gc.get_objects()) - earlier_count) // CALL_COUNT, int(duration * 1000))
    await asyncio.gather(*tasks, return_exceptions=True)


asyncio.run(measure_collection())
