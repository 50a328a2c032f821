"""A call, its shard and its identity."""

import time
from collections import OrderedDict
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING

import xxhash

from ._credits import Credits
from .v1 import kv_pb2 as kv

if TYPE_CHECKING:
    from ._connection import Connection

MAX_TIMEOUT = 55 * 60
_READ_TYPES = (kv.OPERATION_TYPE_GET, kv.OPERATION_TYPE_CHECK)
SLOT_COUNT = 65535
_DEFAULT_RETENTION_MS = 24 * 3600_000


def check_timeout(timeout: float) -> None:
    if not 0 < timeout <= MAX_TIMEOUT:
        raise ValueError(f"timeout is {timeout}, expected more than 0 and at most {MAX_TIMEOUT} seconds")


def get_slot(key: bytes) -> int:
    start = key.find(b"{") + 1
    end = key.find(b"}", start) if start else 0
    return xxhash.xxh64_intdigest(key[start:end] if end > start else key) % SLOT_COUNT


class Shard:
    """What a client knows about one shard.

    Invariant: every session sequence below first_unanswered belongs to a call that has returned.
    """

    def __init__(self, replica_ids: Sequence[int]) -> None:
        self.replica_ids = list(replica_ids)
        self.leader_id, self.term, self.time_epoch = replica_ids[0], 0, 0
        # While leader_id is only a guess, one write and one read per backoff are sent: at probe_times[is_read].
        self.is_leaderless, self.probe_times = False, [0.0, 0.0]
        # The other calls wait in waiting_calls[is_read].
        self.waiting_calls = (OrderedDict["Call", None](), OrderedDict["Call", None]())
        # The connection to another replica, which pushes the leader's successor.
        self.standby: "Connection | None" = None
        # A lost standby is replaced at this random time, so that not all clients dial at once, or after silence.
        self.standby_time = 0.0
        self.next_sequence = self.first_unanswered = 1
        self.outstanding_size = 0
        self._returned_sequences: set[int] = set()

    def release_sequence(self, sequence: int) -> None:
        self._returned_sequences.add(sequence)
        while self.first_unanswered in self._returned_sequences:
            self._returned_sequences.remove(self.first_unanswered)
            self.first_unanswered += 1


class Call:
    """One request. It has at most one current attempt, which is in connection under request_id."""

    __slots__ = (
        "request", "size", "is_read", "accepts_follower", "has_key", "on_done", "start_time", "wall_start_time",
        "deadline", "shard", "sequence", "connection", "request_id", "term", "is_unknown", "last_error",
        "failure_count", "overload_count", "renewal_count", "slot", "credits", "session_namespace", "send_time",
    )
    shard: Shard

    def __init__(self, request: kv.Request, timeout: float, on_done: Callable[[kv.Response], None]) -> None:
        check_timeout(timeout)
        self.request, self.size, self.on_done = request, request.ByteSize(), on_done
        self.start_time, self.wall_start_time = time.monotonic(), time.time()
        self.deadline = self.start_time + timeout
        operations = request.operations
        if operations:
            first = operations[0]
            self.slot = get_slot(first.key)
            self.is_read = first.type in _READ_TYPES and all(other.type in _READ_TYPES for other in operations)
            self.accepts_follower = self.is_read and bool(request.consistency)
        else:
            self.slot, self.is_read = get_slot(request.scan.prefix), True
            self.accepts_follower = bool(request.scan.consistency)
        self.has_key = not self.is_read and request.HasField("idempotency")
        self.connection: "Connection | None" = None
        self.credits: Credits | None = None
        self.last_error: kv.Error | None = None
        # Set once an attempt of a write may have taken effect without a known result.
        self.is_unknown = False
        self.sequence = self.request_id = self.term = self.session_namespace = 0
        self.send_time = 0.0
        self.failure_count = self.overload_count = self.renewal_count = 0

    def has_slot(self, slots: list[int]) -> bool:
        return any(get_slot(operation.key) in slots for operation in self.request.operations)

    def release_credit(self) -> None:
        """Precedes the first retry or the end. A call that retries for a failed shard must not block other shards."""
        if self.credits:
            self.credits.call_count -= 1
            self.credits = None

    def get_age(self, now: float) -> float:
        """Only the wall clock shows a suspension of the machine."""
        return max(now - self.start_time, time.time() - self.wall_start_time)

    def may_use_prefix(self, prefix: bytes) -> bool:
        """Reports whether the call may read or write a key with prefix. The key of a scan or an append is a prefix."""
        operations = self.request.operations
        keys = [operation.key for operation in operations] or [self.request.scan.prefix]
        is_erase = len(operations) == 1 and operations[0].type == kv.OPERATION_TYPE_ERASE
        return is_erase or any(key.startswith(prefix) or prefix.startswith(key) for key in keys)

    def open_session(self, client_id: int) -> None:
        session, shard = self.request.session, self.shard
        session.client_id, session.first_unanswered = client_id, shard.first_unanswered
        session.sequence = self.sequence = shard.next_sequence
        shard.next_sequence += 1

    def bind_session(self, namespace: int) -> bool:
        """Reports whether the next attempt may use namespace, which is 0 if the node has named none."""
        if self.is_unknown and namespace and self.session_namespace not in (0, namespace):
            return False
        self.session_namespace = namespace or self.session_namespace
        return True

    def set_expiry(self, start_ms: int) -> None:
        """Makes the shard refuse attempts that could outlast the stored result. start_ms is in cluster time."""
        if self.has_key:
            retention_ms = self.request.idempotency.retention_ms or _DEFAULT_RETENTION_MS
            self.request.retry_deadline_ms = start_ms + min(max(retention_ms // 4, 30_000), MAX_TIMEOUT * 1000)
        else:
            self.request.session.expires_at_ms = start_ms + int(max(self.deadline - self.start_time, 120) + 10) * 1000

    def set_epoch(self, epoch: int) -> None:
        self.shard.time_epoch = epoch = max(self.shard.time_epoch, epoch)
        if self.has_key:
            self.request.retry_time_epoch = epoch
        else:
            self.request.session.time_epoch = epoch
