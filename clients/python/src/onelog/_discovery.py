"""Finds the routing of a cluster through its endpoints."""

import asyncio
import random
import ssl
from collections.abc import Sequence

from google.protobuf.message import DecodeError

from ._framing import PermanentError, encode_preamble, get_dial_arguments, read_frame
from .v1 import kv_pb2 as kv

# The next endpoint is tried too if none has answered for this many seconds.
_HEDGE_DELAY = 0.2
_FETCH_TIMEOUT = 10


async def _read_routing(address: str, tls: ssl.SSLContext | None) -> kv.Routing:
    reader, writer = await asyncio.open_connection(**get_dial_arguments(address, tls))
    try:
        writer.write(encode_preamble(0))
        routing: kv.Routing = kv.ResponseBatch.FromString(await read_frame(reader)).routing
    except EOFError:
        raise ConnectionError("the node has closed the connection, as it does if it requires TLS") from None
    finally:
        writer.transport.abort()
    if not routing.shards:
        raise ConnectionError("the node has not joined a cluster")
    return routing


async def _fetch_routing(address: str, cluster_id: int, tls: ssl.SSLContext | None) -> kv.Routing:
    routing = await _read_routing(address, tls)
    if cluster_id and routing.cluster_id != cluster_id:
        raise PermanentError(f"it belongs to the cluster {routing.cluster_id}, expected {cluster_id}")
    if len(routing.nodes) == 1:
        routing.nodes[0].client_address = address
    elif routing.registered_address != address:
        if (await _read_routing(routing.registered_address, tls)).process_id != routing.process_id:
            raise ConnectionError(f"it is a copy of the node at {routing.registered_address}")
    return routing


async def find_routing(endpoints: Sequence[str], cluster_id: int, tls: ssl.SSLContext | None) -> kv.Routing:
    """Asks the endpoints in random order, and prefers a routing that is not tentative."""
    untried, tasks = random.sample(endpoints, len(endpoints)), dict[asyncio.Task[kv.Routing], str]()
    tentative, failures, is_permanent = None, [], True
    try:
        while untried or tasks:
            if untried:
                fetch = asyncio.wait_for(_fetch_routing(untried[-1], cluster_id, tls), _FETCH_TIMEOUT)
                tasks[asyncio.create_task(fetch)] = untried.pop()
            finished, _ = await asyncio.wait(tasks, timeout=_HEDGE_DELAY, return_when=asyncio.FIRST_COMPLETED)
            for task in finished:
                address = tasks.pop(task)
                try:
                    tentative = task.result()
                    if not tentative.tentative:
                        return tentative
                except (OSError, DecodeError, asyncio.TimeoutError) as error:
                    failures.append(f"{address}: {str(error) or type(error).__name__}")
                    is_refused = isinstance(error, ssl.SSLError) and not isinstance(error, ssl.SSLEOFError)
                    is_permanent = is_permanent and (is_refused or isinstance(error, PermanentError))
            if tentative and not finished and not untried:
                break
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
    if tentative:
        return tentative
    raise (PermanentError if is_permanent else ConnectionError)("; ".join(failures))


async def wait_for_routing(
    endpoints: Sequence[str], cluster_id: int, tls: ssl.SSLContext | None, timeout: float
) -> kv.Routing:
    """Repeats find_routing until timeout seconds have passed, or no retry can help."""
    loop = asyncio.get_running_loop()
    deadline, failure = loop.time() + timeout, "no endpoint has answered as the client address of a node"
    while loop.time() < deadline:
        try:
            return await asyncio.wait_for(find_routing(endpoints, cluster_id, tls), deadline - loop.time())
        except PermanentError as error:
            raise ConnectionError(f"connect to the cluster: {error}") from None
        except ConnectionError as error:
            failure = str(error)
            await asyncio.sleep(random.uniform(0.5, 1) * _HEDGE_DELAY)
        except asyncio.TimeoutError:
            break
    raise ConnectionError(f"connect to the cluster within {timeout} s: {failure}")
