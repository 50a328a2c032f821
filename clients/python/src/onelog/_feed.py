"""The change feed, which has a connection of its own."""

import asyncio
import math
import random
import time
from datetime import datetime
from typing import Literal, NamedTuple

from google.protobuf.message import DecodeError

from ._connection import CERTIFICATE_ALERT, get_backoff
from ._errors import NotAppliedError
from ._framing import FEED_MAGIC, HEADER, encode_preamble, get_dial_arguments, read_frame
from ._records import check_flag, convert_time, decode_text, encode_text
from ._router import Router, create_closed_error
from .v1 import feed_pb2 as feed

# A node sends a batch every second. A third of the client's timeout applies within these bounds.
_MIN_SILENCE_TIMEOUT, _MAX_SILENCE_TIMEOUT = 2, 10

ChangeType = Literal["put", "delete", "increment", "expire"]
_CHANGE_TYPES: dict[int, ChangeType] = {
    feed.Change.TYPE_PUT: "put", feed.Change.TYPE_DELETE: "delete", feed.Change.TYPE_INCREMENT: "increment",
    feed.Change.TYPE_EXPIRE: "expire",
}


class Change(NamedTuple):
    """The new state of one record. value is also set by an increment. version is 0 after a removal.

    With has_on_expiry, the record stays after expires_at, until a change removes it.
    """

    type: ChangeType
    key: str
    value: bytes
    delta: int
    version: int
    expires_at: datetime | None
    has_on_expiry: bool = False


class ChangeSet(NamedTuple):
    """What one request has changed in one shard. The parts of a transaction across shards share a transaction_id.

    A set with erased_partition_key begins an erasure, whose deletes follow in later sets.
    """

    shard: int
    log_index: int
    time: datetime
    idempotency_key: str
    transaction_id: int
    is_snapshot: bool
    changes: list[Change]
    erased_partition_key: str = ""


class ChangeBatch(NamedTuple):
    """cursor continues after this batch. With cut_time, the changes so far are a state that the cluster had."""

    change_sets: list[ChangeSet]
    cursor: str
    cut_time: datetime | None


def _convert_change_set(source: feed.ChangeSet) -> ChangeSet:
    changes = [
        Change(_CHANGE_TYPES[change.type], decode_text(change.key), change.value, change.delta, change.version,
               convert_time(change.expires_at_ms) if change.expires_at_ms else None, change.has_on_expiry)
        for change in source.changes]
    return ChangeSet(source.shard, source.index, convert_time(source.time_ms), decode_text(source.idempotency_key),
                     source.transaction_id, source.is_snapshot, changes, decode_text(source.erased_partition_key))


def create_request(
    prefix: str = "", *, cursor: str = "", from_snapshot: bool = False, consumer_index: int = 0, consumer_count: int = 1
) -> feed.ChangesRequest:
    """Iterates without end over the batches of committed changes under prefix, each once, through node failures.

    It starts after cursor, or else with the existing records if from_snapshot is set, or else now: it has every
    write that begins after the call has returned, or was awaited in an AsyncClient. consumer_count consumers share the
    shards. It raises NotAppliedError if it cannot continue, or no node serves it for the client's timeout.
    """
    return feed.ChangesRequest(prefix=encode_text(prefix), cursor=cursor, sends_acknowledgements=True,
                               from_snapshot=check_flag("from_snapshot", from_snapshot),
                               consumer_index=consumer_index, consumer_count=consumer_count)


def has_position(request: feed.ChangesRequest) -> bool:
    """Otherwise the feed starts at the time at which a node first serves it."""
    return bool(request.cursor or request.from_snapshot)


class FeedReader:
    """Receives the batches of one feed, through node failures. All methods run on the router's event loop.

    Invariants:
    - A task of its own receives each batch, and its result stays until the consumer has it, so a
      cancelled wait loses nothing.
    - A new connection continues after the last batch that was received.
    - A failure before the first position is permanent, because a later start would omit changes.
    """

    def __init__(self, router: Router, request: feed.ChangesRequest, timeout: float) -> None:
        self._router, self._request, self._timeout = router, request, timeout
        self._silence_timeout = min(max(timeout / 3, _MIN_SILENCE_TIMEOUT), _MAX_SILENCE_TIMEOUT)
        self._streams: tuple[asyncio.StreamReader, asyncio.StreamWriter] | None = None
        self._task: asyncio.Task[ChangeBatch | NotAppliedError] | None = None
        self._timer: asyncio.TimerHandle | None = None
        self._untried: list[str] = []
        self._address, self._is_closed, self._needs_acknowledgement = "", False, False
        # These count from the first failure since the last cut or new cursor, or from the start without a position.
        self._failure_count, self._deadline = 0, math.inf if has_position(request) else time.monotonic() + timeout
        # The time from a batch to the next read is the consumer's, and postpones _deadline.
        self._batch_time: float | None = None
        # Empty, or describes a TLS alert about the certificate since the last frame of any node.
        self._certificate_alert = ""

    def start_batch(self) -> "asyncio.Task[ChangeBatch | NotAppliedError]":
        self._task = self._task or self._router.loop.create_task(self._receive_batch())
        return self._task

    async def wait_for_batch(self, previous: ChangeBatch | None) -> ChangeBatch:
        """Returns the batch after previous, which is the last one that the consumer has got."""
        if self._task and self._task.done() and not self._task.cancelled() and self._task.result() is previous:
            self._task = None
        if self._is_closed or self._router.is_closed:
            self.close()
            raise create_closed_error()
        task = self.start_batch()
        await asyncio.wait([task])
        result = create_closed_error() if task.cancelled() else task.result()
        if isinstance(result, ChangeBatch):
            return result
        if has_position(self._request):
            self._task, self._deadline = None, math.inf
        raise result

    def close(self) -> None:
        self._is_closed = True
        self._disconnect()
        if self._task:
            self._task.cancel()

    def _disconnect(self) -> None:
        if self._streams:
            self._streams[1].transport.abort()
            self._streams = None
        self._router.feed_closers.discard(self.close)

    async def _receive_batch(self) -> ChangeBatch | NotAppliedError:
        if self._batch_time is not None:
            self._deadline, self._batch_time = self._deadline + time.monotonic() - self._batch_time, None
        while not self._is_closed and not self._router.is_closed:
            try:
                return self._accept_batch(feed.ChangeBatch.FromString(await self._read_frame()))
            except (OSError, EOFError, DecodeError, MemoryError, asyncio.TimeoutError) as error:
                self._disconnect()
                self._deadline = min(self._deadline, time.monotonic() + self._timeout)
                if CERTIFICATE_ALERT.search(str(error)):
                    self._certificate_alert = (
                        f"{self._address} refuses the client's certificate, which may be revoked or expired: {error}")
                if time.monotonic() >= self._deadline:
                    if self._certificate_alert:
                        return NotAppliedError("permission_denied", None, self._certificate_alert)
                    return NotAppliedError("unavailable", "connection_failed", f"{self._address}: {error!r}")
            self._router.request_refresh()
            await asyncio.sleep(get_backoff(self._failure_count, 0.2, 2))
            self._failure_count += 1
        self._disconnect()
        return create_closed_error()

    async def _read_frame(self) -> bytes:
        router = self._router
        if not self._streams:
            self._untried = self._untried or random.sample(addresses := router.list_addresses(), len(addresses))
            self._address = self._untried.pop()
            router.feed_closers.add(self.close)
            dial = asyncio.open_connection(**get_dial_arguments(self._address, router.tls))
            self._streams = await asyncio.wait_for(dial, self._silence_timeout)
            # Before Python 3.12, wait_for can discard a cancellation.
            if self._is_closed:
                raise ConnectionError("the feed is closed")
            body = self._request.SerializeToString()
            self._streams[1].write(encode_preamble(router.cluster_id, FEED_MAGIC) + HEADER.pack(len(body)) + body)
        elif self._needs_acknowledgement and not self._streams[1].is_closing():
            self._streams[1].write(HEADER.pack(0))
        try:
            self._restart_timer()
            return await read_frame(self._streams[0], self._restart_timer)
        finally:
            if self._timer:
                self._timer.cancel()

    def _restart_timer(self) -> None:
        if self._timer:
            self._timer.cancel()
        if self._streams:
            self._timer = self._router.loop.call_later(
                self._silence_timeout, self._streams[0].set_exception, ConnectionError("the node does not answer"))

    def _accept_batch(self, batch: feed.ChangeBatch) -> ChangeBatch | NotAppliedError:
        self._certificate_alert = ""
        if batch.failure.code in ("unavailable", "overloaded"):
            raise ConnectionError(batch.failure.message)
        if batch.failure.code:
            self._disconnect()
            return NotAppliedError(batch.failure.code, None, batch.failure.message)
        cut_time = convert_time(batch.cut.time_ms) if batch.HasField("cut") else None
        converted = ChangeBatch(list(map(_convert_change_set, batch.change_sets)), batch.cursor, cut_time)
        # A node that can read no shard still repeats the cursor.
        if cut_time or batch.cursor != self._request.cursor:
            self._failure_count, self._deadline = 0, math.inf
        self._request.cursor, self._needs_acknowledgement = batch.cursor, batch.needs_acknowledgement
        self._batch_time = time.monotonic()
        return converted
