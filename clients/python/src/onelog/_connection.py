"""One connection to a node."""

import asyncio
import itertools
import math
import random
import re
import ssl
import time
from typing import Protocol, cast

from google.protobuf.message import DecodeError

from ._call import Call
from ._credits import Credits
from ._framing import FINAL_FLAG, HEADER, encode_preamble, get_dial_arguments
from ._path import Path
from .v1 import kv_pb2 as kv

# Silence is counted in ticks of the router, so that a pause of this process does not count.
TICK_INTERVAL = 0.01
_SUSPECT_TICKS, _PING_TICKS, _SILENCE_TICKS = 12, 15, 100
# With 128 operations in each request, a batch then stays within the node's limits.
_MAX_BATCH_COUNT, _MAX_BATCH_SIZE = 512, 1 << 20
_CREDIT_LIFETIME = 1.0
_CLOCK_STEP_MS = 24 * 3600_000
CERTIFICATE_ALERT = re.compile("alert.*(certificate|unknown.ca)", re.IGNORECASE)


def get_backoff(failure_count: int, minimum: float, maximum: float) -> float:
    return random.uniform(0.5, 1) * min(minimum * (1 << min(failure_count, 10)), maximum)


class Node:
    """A member of the cluster. After a failed connection, it is not dialed before redial_time."""

    def __init__(self, node_id: int, address: str) -> None:
        self.id, self.address = node_id, address
        self.connection: Connection | None = None
        self.failure_count, self.redial_time = 0, -math.inf
        # This is empty unless the node has refused the client's certificate since its last answer.
        self.certificate_alert = ""

    def is_usable(self, now: float) -> bool:
        return self.connection.silent_ticks < _SUSPECT_TICKS if self.connection else now >= self.redial_time


class Listener(Protocol):
    path: Path

    def handle_batch(self, connection: "Connection", batch: kv.ResponseBatch) -> None:
        """Takes the responses out of connection.sent."""

    def handle_loss(self, connection: "Connection", calls: list[Call], message: str) -> None:
        """Takes calls that the connection has given up."""

    def handle_namespace_change(self, call: Call) -> None:
        """Ends a queued write, whose earlier attempt may have taken effect in another session namespace."""


class Connection(asyncio.Protocol):
    """Batches the attempts for one node. An attempt moves from queued to sent, and leaves with its response."""

    def __init__(self, listener: Listener, node: Node, cluster_id: int, tls: ssl.SSLContext | None) -> None:
        self.node = node
        self.queued: dict[int, Call] = {}
        self.sent: dict[int, Call] = {}
        # is_ready is set by the answer to the first ping, and is_awaiting while the node owes an answer.
        self.is_ready, self.is_awaiting, self.is_closed, self.silent_ticks = False, True, False, 0
        self._listener, self._cluster_id, self._loop = listener, cluster_id, asyncio.get_running_loop()
        self._transport: asyncio.Transport | None = None
        self._input = bytearray()
        self._is_flush_scheduled = self._is_writing_paused = False
        self._credits, self._hot_credits, self._receive_time = Credits(), Credits(), 0.0
        self._hot_slots: list[int] = []
        # These are the writes, the reads, and the writes of the hot slot.
        self._shed_counts = [0, 0, 0]
        self._session_namespace = self._clock_offset_ms = 0
        # This is 0 unless a ping is unanswered.
        self._ping_time = 0.0
        self._dial_task = self._loop.create_task(self._dial(tls))

    async def _dial(self, tls: ssl.SSLContext | None) -> None:
        try:
            await self._loop.create_connection(lambda: self, **get_dial_arguments(self.node.address, tls))
        except (OSError, ValueError) as error:
            self.close(str(error))

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport, self.silent_ticks = cast(asyncio.Transport, transport), 0
        if self.is_closed:
            self._transport.abort()
            return
        self._transport.write(encode_preamble(self._cluster_id))
        self._ping_time = time.monotonic()
        self.send_batch(kv.RequestBatch(subscribe_to_leaders=True))

    def connection_lost(self, error: Exception | None) -> None:
        self.close(str(error or "the node has closed the connection"))

    def pause_writing(self) -> None:
        self._is_writing_paused = True

    def resume_writing(self) -> None:
        self._is_writing_paused = False
        self._schedule_flush()

    def shed_call(self, call: Call, now: float) -> bool:
        """Reports whether a new call has no credit, and counts it. Otherwise it holds one until it ends or retries."""
        kind = 1 if call.is_read else 2 if self._hot_credits.count and call.has_slot(self._hot_slots) else 0
        credits = self._hot_credits if kind == 2 else self._credits
        if credits.is_exhausted(now) and (self.sent or now - self._receive_time <= _CREDIT_LIFETIME):
            self._shed_counts[kind] += 1
            return True
        call.credits = credits
        credits.call_count += 1
        return False

    def is_shedding(self) -> bool:
        return self._credits.count > 0

    def step_clock(self) -> None:
        self._clock_offset_ms += _CLOCK_STEP_MS

    def add_call(self, call: Call) -> None:
        call.connection, self.queued[call.request_id] = self, call
        if not self._is_flush_scheduled:
            self._schedule_flush()

    def remove_call(self, call: Call) -> None:
        """Abandons the call's attempt. A later response to it is ignored."""
        call.connection = None
        self.queued.pop(call.request_id, None)
        if self.sent.pop(call.request_id, None) is not None and not call.is_read:
            call.is_unknown = True

    def _schedule_flush(self) -> None:
        if self.is_ready and self.queued and not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self._loop.call_soon(self._flush)

    def _flush(self) -> None:
        self._is_flush_scheduled, now = False, time.monotonic()
        while self.queued and not self._is_writing_paused:
            requests, size = [], 0
            for call in list(itertools.islice(self.queued.values(), _MAX_BATCH_COUNT)):
                if call.sequence and not call.bind_session(self._session_namespace):
                    self._listener.handle_namespace_change(call)
                    continue
                self.sent[call.request_id] = self.queued.pop(call.request_id)
                request, call.send_time = call.request, now
                request.id, request.timeout_ms = call.request_id, max(math.ceil((call.deadline - now) * 1000), 1)
                if call.has_key and (age := call.get_age(now)) >= 1:
                    request.call_age_ms = int(min(age * 1000, 2**32 - 1))
                requests.append(request)
                size += call.size
                if size >= _MAX_BATCH_SIZE:
                    break
            self.send_batch(kv.RequestBatch(requests=requests, disable_forwarding=True), now)

    def send_batch(self, batch: kv.RequestBatch, now: float | None = None) -> None:
        assert self._transport
        now = now or time.monotonic()
        batch.sent_at_ms = int(now * 1000) + 1 + self._clock_offset_ms
        if any(self._shed_counts):
            batch.shed_write_count, batch.shed_read_count, batch.shed_hot_count = self._shed_counts
            self._shed_counts = [0, 0, 0]
        body = batch.SerializeToString()
        self.is_awaiting = True
        self._transport.write(HEADER.pack(len(body)) + body)

    def data_received(self, data: bytes) -> None:
        buffer = self._input
        buffer += data
        while len(buffer) >= HEADER.size and not self.is_closed:
            (header,) = HEADER.unpack_from(buffer)
            end = HEADER.size + (header & ~FINAL_FLAG)
            if len(buffer) < end:
                self.silent_ticks = 0
                return
            body = bytes(buffer[HEADER.size:end])
            del buffer[:end]
            if header & FINAL_FLAG:
                # The node has executed none of the unanswered requests.
                self.queued, self.sent = self.sent | self.queued, {}
                return self.close(body.decode(errors="replace") or "the node has ended the connection")
            try:
                batch = kv.ResponseBatch.FromString(body)
            except DecodeError as error:
                return self.close(str(error))
            self._handle_batch(batch)

    def _handle_batch(self, batch: kv.ResponseBatch) -> None:
        if batch.node_id not in (0, self.node.id):
            return self.close(f"it belongs to node {batch.node_id}, expected node {self.node.id}")
        self._receive_time, self._hot_slots = time.monotonic(), [batch.hot_slot, *batch.other_hot_slots]
        self._session_namespace = batch.session_namespace or self._session_namespace
        self._credits.adopt_limit(batch.credit_count, batch.pause_ms, self._receive_time)
        self._hot_credits.adopt_limit(batch.hot_credit_count, batch.hot_pause_ms, self._receive_time)
        if self.node.connection is self and batch.draining:
            assert self._transport
            self._transport.write(HEADER.pack(FINAL_FLAG))
            self._detach(list(self.queued.values()), "the node is stopping")
        elif self.node.connection is self and not self.is_ready:
            self.is_ready, self.node.failure_count, self.node.certificate_alert = True, 0, ""
            self._schedule_flush()
        # A push is no answer, because it also arrives while TCP holds back the other direction.
        is_answer = bool(batch.responses or not batch.leaders or batch.node_id or batch.HasField("routing"))
        if is_answer:
            self._record_answer(batch)
        elif self._ping_time and self.is_ready:
            self.send_batch(kv.RequestBatch())
        self._listener.handle_batch(self, batch)
        if is_answer:
            self.is_awaiting = bool(self.sent) or not self.is_ready

    def _record_answer(self, batch: kv.ResponseBatch) -> None:
        send_time = self._ping_time
        if batch.responses:
            call = self.sent.get(batch.responses[-1].id)
            send_time = call.send_time if call else 0
        self._listener.path.add_answer(self.node.id, send_time, self._ping_time, self._receive_time)
        self.silent_ticks, self._ping_time = 0, 0

    def send_ping(self) -> None:
        if self.is_ready and not self._ping_time:
            self._ping_time = time.monotonic()
            self.send_batch(kv.RequestBatch())

    def check_silence(self, now: float) -> bool:
        """Counts one tick, and reports whether the node has left a ping unanswered."""
        self.silent_ticks += self.is_awaiting
        # The timeout of a handshake doubles after each failure.
        if self.silent_ticks >= _SILENCE_TICKS << (0 if self._transport else min(self.node.failure_count, 3)):
            if not self.is_ready or self._listener.path.confirm_failure(self._ping_time, now):
                self.close("the node does not answer")
            self.silent_ticks = _SILENCE_TICKS // 2
        elif self.silent_ticks == _PING_TICKS:
            self.send_ping()
        return self.silent_ticks > _PING_TICKS and self.silent_ticks % _PING_TICKS == 2

    def close(self, message: str) -> None:
        if not self.is_closed:
            self.is_closed = True
            if CERTIFICATE_ALERT.search(message):
                self.node.certificate_alert = message
            if self._transport:
                self._transport.abort()
            else:
                self._dial_task.cancel()
            self._detach([*self.sent.values(), *self.queued.values()], message)

    def _detach(self, calls: list[Call], message: str) -> None:
        """Takes no further calls, and returns calls to the listener."""
        node, self.is_ready = self.node, False
        if node.connection is self:
            node.redial_time = time.monotonic() + get_backoff(node.failure_count, 0.1, 0.8)
            node.connection, node.failure_count = None, node.failure_count + 1
        for call in calls:
            self.remove_call(call)
        self._listener.handle_loss(self, calls, f"{node.address}: {message}")
