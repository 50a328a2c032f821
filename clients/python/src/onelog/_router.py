"""The routing table and the retry loop."""

import asyncio
import itertools
import random
import secrets
import ssl
import time
from collections.abc import Callable, Sequence

from ._call import SLOT_COUNT, Call, Shard
from ._connection import TICK_INTERVAL, Connection, Node, get_backoff
from ._discovery import find_routing
from ._errors import NotAppliedError
from ._path import Path
from ._schedule import Schedule
from .v1 import kv_pb2 as kv

_MAX_OPERATION_COUNT, _MAX_REQUEST_SIZE = 128, 17 << 18
_MAX_OUTSTANDING_SIZE, _CALL_OVERHEAD = 128 << 20, 512
_MIN_REFRESH_INTERVAL, _REFRESH_INTERVAL, _STANDBY_REDIAL_DELAY = 0.5, 60, 10
# A retry after a refusal for overload costs 10, and a successful request earns 1.
_RETRY_COST, _INITIAL_RETRY_CREDIT, _MAX_RETRY_CREDIT = 10, 200, 10_000
_TRANSIENT_CODES = (kv.ERROR_CODE_NOT_LEADER, kv.ERROR_CODE_UNAVAILABLE, kv.ERROR_CODE_TIMEOUT)
_CALL_REASONS = (kv.REFUSAL_REASON_READ_FAILED, kv.REFUSAL_REASON_KEY_LOCKED, kv.REFUSAL_REASON_PARTICIPANT_FAILED)
# After those reasons, and for a follower read, each delayed call adds this to the backoff, which bounds the rate.
# It at most quadruples with each refusal of a call, so that the other calls do not prolong a short lock.
_REPEAT_INTERVAL = 0.0005
# A refusal with one of these codes holds for all attempts.
_DEFINITE_CODES = (kv.ERROR_CODE_NOT_INTEGER, kv.ERROR_CODE_OVERFLOW, kv.ERROR_CODE_TOO_LARGE,
                   kv.ERROR_CODE_IDEMPOTENCY_MISMATCH, kv.ERROR_CODE_CANCELLED)
CLOSED_ERROR = kv.Error(
    code=kv.ERROR_CODE_UNAVAILABLE, reason=kv.REFUSAL_REASON_CLIENT_CLOSED, message="the client is closed")


def create_closed_error() -> NotAppliedError:
    return NotAppliedError("unavailable", "client_closed", "the client or the feed is closed")


def _concerns_leader(error: kv.Error) -> bool:
    """Reports whether error is transient, and not about the keys of one call."""
    return error.code in _TRANSIENT_CODES and error.reason not in _CALL_REASONS


class Router:
    """Implements docs/reference/framed-protocol.md. All methods run on one event loop.

    Invariants:
    - An unfinished call is in _calls, and in one connection, _delayed or its shard's waiting_calls. It finishes once.
    - A tick visits only calls that are due, so those that wait for a failed shard delay no other.
    - All attempts of a write have one identity. Its expiry changes only while no attempt can have taken effect.
    - A write for which is_unknown is set never finishes as not applied, except with one of _DEFINITE_CODES.
    """

    def __init__(self, routing: kv.Routing, endpoints: Sequence[str], tls: ssl.SSLContext | None) -> None:
        self.cluster_id, self.endpoints, self.tls = routing.cluster_id, endpoints, tls
        self.path = Path()
        # These feeds must get their position before an attempt for their prefix is sent.
        self.starting_feeds: dict[object, bytes] = {}
        self.feed_closers: set[Callable[[], None]] = set()
        self._routing = routing
        self.loop, self._client_id = asyncio.get_running_loop(), secrets.randbelow(2**64 - 1) + 1
        self._shards = [Shard(shard.node_ids) for shard in routing.shards]
        self._nodes: dict[int, Node] = {}
        self._connections: set[Connection] = set()
        # _calls is ordered by deadline, and _delayed by the time of the next attempt.
        self._calls, self._delayed = Schedule(), Schedule()
        self._waiting_shards: set[Shard] = set()
        self._request_ids = itertools.count(1)
        self._outstanding_size, self._retry_credit = 0, _INITIAL_RETRY_CREDIT
        self._version, self._has_confirmed_time, self._time_offset_ms = -1, False, 0.0
        self._is_routing_stale, self._refresh_time = False, time.monotonic()
        self._discovery_task: asyncio.Task[None] | None = None
        self._timer: asyncio.TimerHandle | None = None
        self.is_closed = False
        self._adopt_routing(routing)

    def start_call(self, call: Call) -> None:
        now = time.monotonic()
        call.shard = shard = self._shards[call.slot * len(self._shards) // SLOT_COUNT]
        self._calls.add_call(call, call.deadline)
        self._outstanding_size += call.size + _CALL_OVERHEAD
        shard.outstanding_size += call.size + _CALL_OVERHEAD
        if error := self._refuse_call(call, now):
            return self._fail_call(call, error)
        if not call.is_read:
            if not call.has_key:
                call.open_session(self._client_id)
            is_undated = call.has_key and not self._has_confirmed_time
            call.set_expiry(0 if is_undated else int(call.start_time * 1000 + self._time_offset_ms))
            if shard.time_epoch:
                call.set_epoch(shard.time_epoch)
        self._start_ticks()
        self._send_attempt(call, now)

    def _start_ticks(self) -> None:
        if not self._timer and not self.is_closed:
            self._timer = self.loop.call_later(TICK_INTERVAL, self._run_tick)

    def list_addresses(self) -> list[str]:
        return [node.address for node in self._nodes.values()]

    def copy_routing(self) -> kv.Routing:
        """Returns the latest routing with the present cluster time, for the router of a child process."""
        routing = kv.Routing()
        routing.CopyFrom(self._routing)
        routing.cluster_time_ms = int(time.monotonic() * 1000 + self._time_offset_ms)
        routing.tentative = not self._has_confirmed_time
        return routing

    def request_refresh(self) -> None:
        self._is_routing_stale = True
        self._start_ticks()

    def _refuse_call(self, call: Call, now: float) -> kv.Error | None:
        if self.is_closed:
            return CLOSED_ERROR
        if call.size > _MAX_REQUEST_SIZE or len(call.request.operations) > _MAX_OPERATION_COUNT:
            return kv.Error(code=kv.ERROR_CODE_TOO_LARGE, message=(
                f"the request has {len(call.request.operations)} operations and {call.size} bytes, "
                f"and the limits are {_MAX_OPERATION_COUNT} and {_MAX_REQUEST_SIZE}"))
        if self._outstanding_size > _MAX_OUTSTANDING_SIZE and not self._has_reserved_memory(call):
            return kv.Error(code=kv.ERROR_CODE_OVERLOADED, reason=kv.REFUSAL_REASON_CLIENT_MEMORY,
                            message=f"unanswered requests exceed {_MAX_OUTSTANDING_SIZE} bytes")
        leader = self._nodes.get(call.shard.leader_id)
        if leader and leader.connection and leader.connection.shed_call(call, now):
            return kv.Error(code=kv.ERROR_CODE_OVERLOADED, reason=kv.REFUSAL_REASON_CLIENT_BACKLOG,
                            message=f"node {leader.id} has asked this client to send fewer requests")
        return None

    def _has_reserved_memory(self, call: Call) -> bool:
        """Beyond the limit, only shards below an equal share are admitted, so that failed shards exclude no other."""
        earlier_size = call.shard.outstanding_size - call.size - _CALL_OVERHEAD
        is_below_share = earlier_size * len(self._shards) < _MAX_OUTSTANDING_SIZE
        return is_below_share and self._outstanding_size <= 2 * _MAX_OUTSTANDING_SIZE

    def cancel_call(self, call: Call) -> None:
        if call in self._calls:
            self._fail_call(call, kv.Error(code=kv.ERROR_CODE_TIMEOUT, message="the caller has cancelled the call"))

    def close(self) -> None:
        self.is_closed = True
        for call in list(self._calls):
            self._fail_call(call, CLOSED_ERROR)
        for connection in list(self._connections):
            connection.close(CLOSED_ERROR.message)
        for close_feed in list(self.feed_closers):
            close_feed()
        for handle in (self._timer, self._discovery_task):
            if handle:
                handle.cancel()

    def _send_attempt(self, call: Call, now: float) -> None:
        shard = call.shard
        node_id, call.term = shard.leader_id, shard.term
        if self.starting_feeds and any(map(call.may_use_prefix, self.starting_feeds.values())):
            return self._delayed.add_call(call, now)
        if call.accepts_follower:
            node_id = self._get_next_replica(shard, random.choice(shard.replica_ids), now)
        elif shard.is_leaderless:
            if now < shard.probe_times[call.is_read]:
                call.release_credit()
                shard.waiting_calls[call.is_read][call] = None
                self._waiting_shards.add(shard)
                return
            shard.probe_times[call.is_read] = now + get_backoff(0, 0.08, 0.08)
        connection = self._connect_node(node_id, now)
        if not connection:
            error = _create_connection_error(f"node {node_id} is unreachable")
            return self._retry_call(call, node_id, error, now)
        call.request_id = next(self._request_ids)
        connection.add_call(call)
        standby = shard.standby
        if standby and (standby.node.connection is not standby or standby.node.id == shard.leader_id):
            shard.standby, shard.standby_time = None, now + random.uniform(0, _STANDBY_REDIAL_DELAY)
        elif not standby and now >= shard.standby_time:
            self._connect_standby(shard, now)

    def _connect_standby(self, shard: Shard, now: float) -> Connection | None:
        others = (other for other in shard.replica_ids if other != shard.leader_id and self._is_usable(other, now))
        connections = (self._connect_node(other, now - _STANDBY_REDIAL_DELAY) for other in others)
        shard.standby = next(filter(None, connections), None)
        return shard.standby

    def _connect_node(self, node_id: int, now: float) -> Connection | None:
        node = self._nodes.get(node_id)
        if node and not node.connection and now >= node.redial_time:
            node.connection = Connection(self, node, self.cluster_id, self.tls)
            self._connections.add(node.connection)
        return node.connection if node else None

    def _is_usable(self, node_id: int, now: float) -> bool:
        self._is_routing_stale |= node_id not in self._nodes
        return node_id in self._nodes and self._nodes[node_id].is_usable(now)

    def _get_next_replica(self, shard: Shard, node_id: int, now: float) -> int:
        start = shard.replica_ids.index(node_id) + 1 if node_id in shard.replica_ids else 0
        candidates = shard.replica_ids[start:] + shard.replica_ids[:start]
        return next((other for other in candidates if self._is_usable(other, now)), candidates[0])

    def handle_batch(self, connection: Connection, batch: kv.ResponseBatch) -> None:
        now = time.monotonic()
        if batch.HasField("routing"):
            if len(batch.routing.nodes) == 1:
                batch.routing.nodes[0].client_address = connection.node.address
            self._adopt_routing(batch.routing)
        for response in batch.responses:
            if call := connection.sent.pop(response.id, None):
                call.connection = None
                self._handle_response(call, connection, response, now)
        if batch.leaders:
            self._adopt_leaders(connection, batch.leaders, now)

    def handle_loss(self, connection: Connection, calls: list[Call], message: str) -> None:
        if connection.is_closed:
            self._connections.discard(connection)
        now, error = time.monotonic(), _create_connection_error(message)
        for call in calls:
            self._retry_call(call, connection.node.id, error, now)

    def handle_namespace_change(self, call: Call) -> None:
        self._fail_call(call, kv.Error(
            code=kv.ERROR_CODE_SESSION_EXPIRED, message="the name in the certificate has changed during the call"))

    def _handle_response(self, call: Call, connection: Connection, response: kv.Response, now: float) -> None:
        outcome, shard = response.outcome, call.shard
        if call.is_unknown and response.is_past_retention:
            return self._fail_call(call, kv.Error(
                code=kv.ERROR_CODE_SESSION_EXPIRED, message="the retention of the idempotency key has ended"))
        if shard.is_leaderless and not call.accepts_follower and not _concerns_leader(response.error):
            shard.leader_id, shard.is_leaderless = connection.node.id, False
        if outcome == kv.OUTCOME_APPLIED or outcome == kv.OUTCOME_CONDITION_FAILED:
            self._retry_credit += self._retry_credit < _MAX_RETRY_CREDIT
            return self._finish_call(call, response)
        error = response.error
        if self._renew_identity(call, error, now):
            return self._send_attempt(call, now)
        call.is_unknown |= outcome != kv.OUTCOME_NOT_APPLIED and not call.is_read
        if error.reason == kv.REFUSAL_REASON_ABANDONED:
            # The node overestimates the delay if this machine was suspended. Otherwise the deadline ends the call.
            connection.step_clock()
            self._delayed.add_call(call, now + get_backoff(call.failure_count, 0.01, 0.08))
            call.last_error, call.failure_count = error, call.failure_count + 1
        elif error.code in _TRANSIENT_CODES:
            self._retry_call(call, connection.node.id, error, now)
        elif error.code == kv.ERROR_CODE_OVERLOADED and (call.is_unknown or self._take_retry(call, connection)):
            self._delayed.add_call(call, now + get_backoff(call.overload_count, 0.01, 0.32))
            call.last_error, call.overload_count = error, call.overload_count + 1
        else:
            call.is_unknown &= outcome != kv.OUTCOME_NOT_APPLIED or error.code not in _DEFINITE_CODES
            self._fail_call(call, error)

    def _renew_identity(self, call: Call, error: kv.Error, now: float) -> bool:
        """Adopts the shard's time or epoch if that is safe, and reports whether it did."""
        if call.is_read or call.renewal_count == 3:
            return False
        if error.HasField("shard_time") and not call.is_unknown:
            call.set_expiry(max(error.shard_time.time_ms - int(call.get_age(now) * 1000), 0))
            call.set_epoch(error.shard_time.epoch)
            self._is_routing_stale = True
        elif error.time_epoch.age_ms > call.get_age(now) * 1001 + 2:
            call.set_epoch(error.time_epoch.epoch)
        else:
            return False
        call.renewal_count += 1
        return True

    def _take_retry(self, call: Call, connection: Connection) -> bool:
        if call.overload_count == 5 or connection.is_shedding() or self._retry_credit < _RETRY_COST:
            return False
        self._retry_credit -= _RETRY_COST
        return True

    def _retry_call(self, call: Call, node_id: int, error: kv.Error, now: float) -> None:
        shard = call.shard
        if _concerns_leader(error) and not call.accepts_follower and call.term == shard.term:
            if error.leader_node_id and self._is_usable(error.leader_node_id, now):
                shard.leader_id, shard.is_leaderless = error.leader_node_id, False
            elif shard.leader_id == node_id:
                self._is_routing_stale |= shard.is_leaderless
                shard.leader_id, shard.is_leaderless = self._get_next_replica(shard, node_id, now), True
        call.release_credit()
        call.last_error, call.failure_count = error, call.failure_count + 1
        if call.failure_count <= 2:
            self._send_attempt(call, now)
        else:
            is_rate_limited = call.accepts_follower or error.reason in _CALL_REASONS
            minimum = len(self._delayed) * _REPEAT_INTERVAL if is_rate_limited else 0
            minimum = min(minimum, 0.01 * 4 ** min(call.failure_count - 3, 10))
            delay = max(get_backoff(call.failure_count - 3, 0.01, 0.08), get_backoff(0, minimum, minimum))
            self._delayed.add_call(call, now + delay)

    def _adopt_leaders(self, source: Connection, leaders: Sequence[kv.Leadership], now: float) -> None:
        changed_shards = set()
        for leader in leaders:
            self._is_routing_stale |= leader.node_id not in self._nodes
            for shard_id, term in zip(leader.shard_ids, leader.terms):
                shard = self._shards[shard_id - 1]
                if term > shard.term:
                    shard.leader_id, shard.term, shard.is_leaderless = leader.node_id, term, False
                    changed_shards.add(shard)
        for call in [call for call in self._calls if call.shard in changed_shards] if changed_shards else ():
            if call.connection and call.connection is not source and call.connection.node.id != call.shard.leader_id:
                call.connection.remove_call(call)
                self._send_attempt(call, now)

    def _fail_call(self, call: Call, error: kv.Error) -> None:
        if call.connection:
            call.connection.remove_call(call)
        self._delayed.remove_call(call)
        call.shard.waiting_calls[call.is_read].pop(call, None)
        outcome = kv.OUTCOME_UNKNOWN if call.is_unknown else kv.OUTCOME_NOT_APPLIED
        self._finish_call(call, kv.Response(outcome=outcome, error=error))

    def _finish_call(self, call: Call, response: kv.Response) -> None:
        self._calls.remove_call(call)
        self._outstanding_size -= call.size + _CALL_OVERHEAD
        call.shard.outstanding_size -= call.size + _CALL_OVERHEAD
        call.release_credit()
        if call.sequence:
            call.shard.release_sequence(call.sequence)
        call.on_done(response)

    def _run_tick(self) -> None:
        now = time.monotonic()
        for call in self._calls.list_due_calls(now):
            cause = call.last_error or kv.Error(message="no response")
            self._fail_call(call, self._find_certificate_refusal(call.shard) or kv.Error(
                code=kv.ERROR_CODE_TIMEOUT, reason=cause.reason,
                message=f"the timeout of {call.deadline - call.start_time:.3f} s has passed: {cause.message}"))
        for connection in list(self._connections) if self.path.take_tick(now) else ():
            if connection.check_silence(now):
                shards = {call.shard for call in (*connection.sent.values(), *connection.queued.values())}
                for standby in filter(None, {self._connect_standby(shard, now) for shard in shards}):
                    standby.send_ping()
        for shard in list(self._waiting_shards):
            self._send_waiting_calls(shard, now)
        for call in self._delayed.list_due_calls(now):
            self._delayed.remove_call(call)
            self._send_attempt(call, now)
        if now - self._refresh_time >= (_MIN_REFRESH_INTERVAL if self._is_routing_stale else _REFRESH_INTERVAL):
            self._refresh_routing(now)
        self._timer = None
        if self._calls or any(connection.is_awaiting for connection in self._connections):
            self._start_ticks()

    def _send_waiting_calls(self, shard: Shard, now: float) -> None:
        for is_read, calls in enumerate(shard.waiting_calls):
            while calls and (not shard.is_leaderless or now >= shard.probe_times[is_read]):
                self._send_attempt(calls.popitem(last=False)[0], now)
        if not any(shard.waiting_calls):
            self._waiting_shards.remove(shard)

    def _find_certificate_refusal(self, shard: Shard) -> kv.Error | None:
        """Returns None unless a replica refuses the client's certificate, and none is connected."""
        refusal = None
        for node in filter(None, map(self._nodes.get, shard.replica_ids)):
            if node.connection and node.connection.is_ready:
                return None
            if node.certificate_alert:
                refusal = kv.Error(code=kv.ERROR_CODE_PERMISSION_DENIED, message=(
                    f"node {node.id} refuses the client's certificate, which may be revoked or expired: "
                    f"{node.certificate_alert}"))
        return refusal

    def _refresh_routing(self, now: float) -> None:
        self._is_routing_stale, self._refresh_time = False, now
        if ready := [connection for connection in self._connections if connection.is_ready]:
            ping = kv.RequestBatch(get_routing=kv.GetRoutingRequest(known_version=self._version))
            random.choice(ready).send_batch(ping)
        elif not self._discovery_task or self._discovery_task.done():
            self._discovery_task = self.loop.create_task(self._rediscover_routing())

    async def _rediscover_routing(self) -> None:
        try:
            self._adopt_routing(await find_routing(self.endpoints, self.cluster_id, self.tls))
        except ConnectionError:
            self._is_routing_stale = True

    def _adopt_routing(self, routing: kv.Routing) -> None:
        if not routing.tentative or not self._has_confirmed_time:
            self._time_offset_ms = routing.cluster_time_ms - time.monotonic() * 1000
        self._has_confirmed_time |= not routing.tentative
        self._is_routing_stale |= routing.tentative
        if routing.version <= self._version or not routing.shards:
            return
        self._routing = routing
        self._version, previous = routing.version, {(node.id, node.address): node for node in self._nodes.values()}
        self._nodes = {
            node.id: previous.pop((node.id, node.client_address), Node(node.id, node.client_address))
            for node in routing.nodes}
        for shard, description in zip(self._shards, routing.shards):
            shard.replica_ids, shard.standby = list(description.node_ids), None
        for node in previous.values():
            if node.connection:
                node.connection.close("the node has left the cluster or changed its address")


def _create_connection_error(message: str) -> kv.Error:
    return kv.Error(code=kv.ERROR_CODE_UNAVAILABLE, reason=kv.REFUSAL_REASON_CONNECTION_FAILED, message=message)
