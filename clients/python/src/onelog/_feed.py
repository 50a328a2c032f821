"""The change feed, which has a connection of its own."""

import asyncio
import random
import time
from collections.abc import AsyncGenerator
from datetime import datetime
from typing import Literal, NamedTuple

from google.protobuf.message import DecodeError

from ._connection import get_backoff
from ._errors import NotAppliedError
from ._framing import FEED_MAGIC, HEADER, encode_preamble, get_dial_arguments, read_frame
from ._records import convert_time, decode_text, encode_text
from ._router import Router
from .v1 import feed_pb2 as feed

# A node sends a batch every second.
_SILENCE_TIMEOUT = 10

ChangeType = Literal["put", "delete", "increment", "expire"]
_CHANGE_TYPES: dict[int, ChangeType] = {
    feed.Change.TYPE_PUT: "put", feed.Change.TYPE_DELETE: "delete", feed.Change.TYPE_INCREMENT: "increment",
    feed.Change.TYPE_EXPIRE: "expire",
}


class Change(NamedTuple):
    """The new state of one record. value is also set by an increment. version is 0 after a removal."""

    type: ChangeType
    key: str
    value: bytes
    delta: int
    version: int
    expires_at: datetime | None


class ChangeSet(NamedTuple):
    """What one request has changed in one shard. The parts of a transaction across shards share a transaction_id."""

    shard: int
    log_index: int
    time: datetime
    idempotency_key: str
    transaction_id: int
    is_snapshot: bool
    changes: list[Change]


class ChangeBatch(NamedTuple):
    """cursor continues after this batch. With cut_time, the changes so far are a state that the cluster had."""

    change_sets: list[ChangeSet]
    cursor: str
    cut_time: datetime | None


def _convert_change_set(source: feed.ChangeSet) -> ChangeSet:
    changes = [
        Change(_CHANGE_TYPES[change.type], decode_text(change.key), change.value, change.delta, change.version,
               convert_time(change.expires_at_ms) if change.expires_at_ms else None)
        for change in source.changes]
    return ChangeSet(source.shard, source.index, convert_time(source.time_ms), decode_text(source.idempotency_key),
                     source.transaction_id, source.is_snapshot, changes)


def create_request(
    prefix: str = "", *, cursor: str = "", from_snapshot: bool = False, consumer_index: int = 0, consumer_count: int = 1
) -> feed.ChangesRequest:
    """Iterates without end over the batches of committed changes under prefix, each once, through node failures.

    It starts after cursor, or else with the existing records if from_snapshot is set, or else now. consumer_count
    consumers share the shards. It raises NotAppliedError if it cannot continue, or no node serves it for the client's
    timeout.
    """
    return feed.ChangesRequest(prefix=encode_text(prefix), cursor=cursor, from_snapshot=from_snapshot,
                               consumer_index=consumer_index, consumer_count=consumer_count)


async def read_batches(
    router: Router, request: feed.ChangesRequest, timeout: float
) -> AsyncGenerator[ChangeBatch, None]:
    deadline, failure_count, untried = time.monotonic() + timeout, 0, list[str]()
    while True:
        untried = untried or random.sample(addresses := router.list_addresses(), len(addresses))
        address, writer = untried.pop(), None
        try:
            dial = asyncio.open_connection(**get_dial_arguments(address, router.tls))
            reader, writer = await asyncio.wait_for(dial, _SILENCE_TIMEOUT)
            body = request.SerializeToString()
            writer.write(encode_preamble(router.cluster_id, FEED_MAGIC) + HEADER.pack(len(body)) + body)
            while not router.is_closed:
                batch = feed.ChangeBatch.FromString(await asyncio.wait_for(read_frame(reader), _SILENCE_TIMEOUT))
                if batch.failure.code in ("unavailable", "overloaded"):
                    raise ConnectionError(batch.failure.message)
                if batch.failure.code:
                    raise NotAppliedError(batch.failure.code, None, batch.failure.message)
                request.cursor = batch.cursor or request.cursor
                cut_time = convert_time(batch.cut.time_ms) if batch.HasField("cut") else None
                yield ChangeBatch(list(map(_convert_change_set, batch.change_sets)), request.cursor, cut_time)
                deadline, failure_count = time.monotonic() + timeout, 0
            raise NotAppliedError("unavailable", "client_closed", "the client is closed")
        except (OSError, EOFError, DecodeError, asyncio.TimeoutError) as error:
            if time.monotonic() >= deadline or router.is_closed:
                raise NotAppliedError("unavailable", "connection_failed", f"{address}: {error!r}") from None
        finally:
            if writer:
                writer.transport.abort()
        router.request_refresh()
        await asyncio.sleep(get_backoff(failure_count, 0.2, 2))
        failure_count += 1
