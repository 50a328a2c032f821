/** The routing table and the retry loop. */

import { randomBytes } from "node:crypto";
import { setMaxListeners } from "node:events";

import { Call, getSlot, Shard, SLOT_COUNT } from "./call.js";
import { Connection, getBackoff, type Listener, Node, TICK_INTERVAL_MS } from "./connection.js";
import { findRouting, shuffleItems, type Target } from "./discovery.js";
import * as kv from "./generated/onelog/v1/kv.js";
import { Path } from "./path.js";
import { Schedule } from "./schedule.js";
import { ErrorCode, Outcome, RefusalReason } from "./generated/onelog/v1/kv.js";

const [MAX_OPERATION_COUNT, MAX_REQUEST_SIZE] = [128, 17 << 18];
const [MAX_OUTSTANDING_SIZE, CALL_OVERHEAD] = [128 << 20, 512];
const [MIN_REFRESH_INTERVAL_MS, REFRESH_INTERVAL_MS, STANDBY_REDIAL_DELAY_MS] = [500, 60_000, 10_000];
/** A retry after a refusal for overload costs 10, and a successful request earns 1. */
const [RETRY_COST, INITIAL_RETRY_CREDIT, MAX_RETRY_CREDIT] = [10, 200, 10_000];
const TRANSIENT_CODES = [ErrorCode.NOT_LEADER, ErrorCode.UNAVAILABLE, ErrorCode.TIMEOUT];
const CALL_REASONS = [RefusalReason.READ_FAILED, RefusalReason.KEY_LOCKED, RefusalReason.PARTICIPANT_FAILED];
/** After those reasons, and for a follower read, each delayed call adds this to the backoff, which bounds the rate. */
const REPEAT_INTERVAL_MS = 0.5;
/** A refusal with one of these codes holds for all attempts. */
const DEFINITE_CODES = [ErrorCode.NOT_INTEGER, ErrorCode.OVERFLOW, ErrorCode.TOO_LARGE, ErrorCode.IDEMPOTENCY_MISMATCH, ErrorCode.CANCELLED];

function createFailure(code: ErrorCode, message: string, reason?: RefusalReason): kv.Error {
  return kv.Error.create({ code, message, reason });
}

/** Reports whether failure is transient, and not about the keys of one call. */
function concernsLeader(failure: kv.Error | undefined): boolean {
  return failure !== undefined && TRANSIENT_CODES.includes(failure.code) && !CALL_REASONS.includes(failure.reason);
}

const CLOSED_FAILURE = createFailure(ErrorCode.UNAVAILABLE, "the client is closed", RefusalReason.CLIENT_CLOSED);
const ABORTED_FAILURE = createFailure(ErrorCode.TIMEOUT, "the caller has aborted the call");

/**
 * Implements docs/reference/framed-protocol.md.
 *
 * Invariants:
 * - An unfinished call is in #calls, and in one connection, #delayed or its shard's waitingCalls. It finishes exactly once.
 * - A tick visits only calls that are due, so those that wait for a failed shard delay no other.
 * - The certificate never changes, because target has a secure context of its own. So there is one session namespace.
 * - All attempts of a write have one identity. Its expiry changes only while no attempt can have taken effect.
 * - A write for which isUnknown is set never finishes as not applied, except with one of DEFINITE_CODES.
 */
export class Router implements Listener {
  readonly path = new Path();
  readonly closing = new AbortController();
  /** These feeds must get their position before an attempt for their prefix is sent. */
  readonly startingFeeds = new Map<object, Uint8Array>();
  readonly #hashBytes: (bytes: Uint8Array) => bigint;
  readonly #clientId = randomBytes(8).readBigUInt64LE() || 1n;
  readonly #shards: Shard[];
  #nodes = new Map<number, Node>();
  readonly #connections = new Set<Connection>();
  /** #calls is ordered by deadline, and #delayed by the time of the next attempt. */
  readonly #calls = new Schedule();
  readonly #delayed = new Schedule();
  readonly #waitingShards = new Set<Shard>();
  #lastRequestId = 0;
  #outstandingSize = 0;
  #retryCredit = INITIAL_RETRY_CREDIT;
  #version = -1n;
  #hasConfirmedTime = false;
  #timeOffsetMs = 0;
  #isRoutingStale = false;
  #isDiscovering = false;
  #refreshTime = performance.now();
  #timer: NodeJS.Timeout | undefined;

  constructor(readonly target: Target, routing: kv.Routing, hashBytes: (bytes: Uint8Array) => bigint) {
    this.#hashBytes = hashBytes;
    this.#shards = routing.shards.map(({ nodeIds }) => new Shard(nodeIds));
    this.#adoptRouting(routing);
    setMaxListeners(0, this.closing.signal);
  }

  hasSlot(call: Call, slots: readonly number[]): boolean {
    return call.request.operations.some((operation) => slots.includes(getSlot(operation.key, this.#hashBytes)));
  }

  /** Rejects only if request cannot be encoded or timeoutMs is invalid. */
  executeRequest(request: kv.Request, timeoutMs: number, signal: AbortSignal | undefined): Promise<kv.Response> {
    return new Promise((resolve) => {
      const key = request.operations[0]?.key ?? request.scan?.prefix ?? new Uint8Array();
      const slot = getSlot(key, this.#hashBytes);
      const shard = this.#shards[Math.floor((slot * this.#shards.length) / SLOT_COUNT)];
      const abort = () => this.#failCall(call, ABORTED_FAILURE);
      const call: Call = new Call(request, shard, timeoutMs, (response) => {
        signal?.removeEventListener("abort", abort);
        resolve(response);
      });
      signal?.addEventListener("abort", abort);
      this.#calls.addCall(call, call.deadline);
      this.#outstandingSize += call.encoded.length + CALL_OVERHEAD;
      shard.outstandingSize += call.encoded.length + CALL_OVERHEAD;
      const refusal = signal?.aborted ? ABORTED_FAILURE : this.#refuseCall(call);
      if (refusal) {
        return this.#failCall(call, refusal);
      } else if (call.kind === "write") {
        if (!call.hasKey) {
          call.openSession(this.#clientId);
        }
        call.setExpiry(call.hasKey && !this.#hasConfirmedTime ? 0 : call.startTime + this.#timeOffsetMs);
        call.setEpoch(0n);
      }
      this.#startTicks();
      this.#sendAttempt(call, call.startTime);
    });
  }

  #refuseCall(call: Call): kv.Error | undefined {
    const [operationCount, size, leaderId] = [call.request.operations.length, call.encoded.length, call.shard.leaderId];
    if (this.closing.signal.aborted) {
      return CLOSED_FAILURE;
    } else if (operationCount > MAX_OPERATION_COUNT || size > MAX_REQUEST_SIZE) {
      return createFailure(ErrorCode.TOO_LARGE,
        `the request has ${operationCount} operations and ${size} bytes, and the limits are ${MAX_OPERATION_COUNT} and ${MAX_REQUEST_SIZE}`);
    } else if (this.#outstandingSize > MAX_OUTSTANDING_SIZE && !this.#hasReservedMemory(call)) {
      return createFailure(ErrorCode.OVERLOADED, `unanswered requests exceed ${MAX_OUTSTANDING_SIZE} bytes`, RefusalReason.CLIENT_MEMORY);
    } else if (this.#nodes.get(leaderId)?.connection?.shedCall(call)) {
      return createFailure(ErrorCode.OVERLOADED, `node ${leaderId} has asked this client to send fewer requests`, RefusalReason.CLIENT_BACKLOG);
    }
    return undefined;
  }

  /** Beyond the limit, only shards below an equal share are admitted, so that failed shards exclude no other. */
  #hasReservedMemory({ shard, encoded }: Call): boolean {
    const earlierSize = shard.outstandingSize - encoded.length - CALL_OVERHEAD;
    return earlierSize * this.#shards.length < MAX_OUTSTANDING_SIZE && this.#outstandingSize <= 2 * MAX_OUTSTANDING_SIZE;
  }

  listAddresses(): string[] {
    return [...this.#nodes.values()].map(({ address }) => address);
  }

  requestRefresh(): void {
    this.#isRoutingStale = true;
    this.#startTicks();
  }

  close(): void {
    this.closing.abort();
    clearTimeout(this.#timer);
    this.#calls.listCalls().forEach((call) => this.#failCall(call, CLOSED_FAILURE));
    this.#connections.forEach((connection) => connection.close(CLOSED_FAILURE.message));
  }

  #sendAttempt(call: Call, now: number): void {
    const { shard } = call;
    let nodeId = shard.leaderId;
    call.term = shard.term;
    if (this.startingFeeds.size > 0 && [...this.startingFeeds.values()].some((prefix) => call.mayUsePrefix(prefix))) {
      this.#delayed.addCall(call, now);
      return;
    } else if (call.acceptsFollower) {
      nodeId = this.#getNextReplica(shard, shard.replicaIds[Math.floor(Math.random() * shard.replicaIds.length)], now);
    } else if (shard.isLeaderless && now < shard.probeTimes[call.kind]) {
      call.releaseCredit();
      shard.waitingCalls[call.kind].add(call);
      this.#waitingShards.add(shard);
      return;
    } else if (shard.isLeaderless) {
      shard.probeTimes[call.kind] = now + getBackoff(0, 80, 80);
    }
    const connection = this.#connectNode(nodeId, now);
    if (!connection) {
      const failure = createFailure(ErrorCode.UNAVAILABLE, `node ${nodeId} is unreachable`, RefusalReason.CONNECTION_FAILED);
      return this.#retryCall(call, nodeId, failure, now);
    }
    call.requestId = ++this.#lastRequestId;
    connection.addCall(call);
    if (shard.standby && (shard.standby.node.connection !== shard.standby || shard.standby.node.id === shard.leaderId)) {
      [shard.standby, shard.standbyTime] = [undefined, now + Math.random() * STANDBY_REDIAL_DELAY_MS];
    } else if (!shard.standby && now >= shard.standbyTime) {
      this.#connectStandby(shard, now);
    }
  }

  #connectStandby(shard: Shard, now: number): Connection | undefined {
    shard.standby = undefined;
    for (const nodeId of shard.replicaIds) {
      if (nodeId !== shard.leaderId && this.#isUsable(nodeId, now)) {
        shard.standby ??= this.#connectNode(nodeId, now - STANDBY_REDIAL_DELAY_MS);
      }
    }
    return shard.standby;
  }

  #connectNode(nodeId: number, now: number): Connection | undefined {
    const node = this.#nodes.get(nodeId);
    if (node && !node.connection && now >= node.redialTime) {
      node.connection = new Connection(this, node, this.target);
      this.#connections.add(node.connection);
    }
    return node?.connection;
  }

  #isUsable(nodeId: number, now: number): boolean {
    this.#isRoutingStale ||= !this.#nodes.has(nodeId);
    return this.#nodes.get(nodeId)?.isUsable(now) ?? false;
  }

  #getNextReplica({ replicaIds }: Shard, nodeId: number, now: number): number {
    const start = replicaIds.indexOf(nodeId) + 1;
    const candidates = [...replicaIds.slice(start), ...replicaIds.slice(0, start)];
    return candidates.find((other) => this.#isUsable(other, now)) ?? candidates[0];
  }

  handleBatch(connection: Connection, batch: kv.ResponseBatch): void {
    const now = performance.now();
    if (batch.routing) {
      if (batch.routing.nodes.length === 1) {
        batch.routing.nodes[0].clientAddress = connection.node.address;
      }
      this.#adoptRouting(batch.routing);
    }
    for (const response of batch.responses) {
      const call = connection.sent.get(Number(response.id));
      if (call) {
        connection.sent.delete(call.requestId);
        call.connection = undefined;
        this.#handleResponse(call, connection, response, now);
      }
    }
    this.#adoptLeaders(connection, batch.leaders, now);
  }

  handleLoss(connection: Connection, calls: Call[], message: string): void {
    if (connection.isClosed) {
      this.#connections.delete(connection);
    }
    const [now, failure] = [performance.now(), createFailure(ErrorCode.UNAVAILABLE, message, RefusalReason.CONNECTION_FAILED)];
    calls.forEach((call) => this.#retryCall(call, connection.node.id, failure, now));
  }

  #handleResponse(call: Call, connection: Connection, response: kv.Response, now: number): void {
    const { outcome } = response;
    if (call.isUnknown && response.isPastRetention) {
      return this.#failCall(call, createFailure(ErrorCode.SESSION_EXPIRED, "the retention of the idempotency key has ended"));
    }
    if (call.shard.isLeaderless && !call.acceptsFollower && !concernsLeader(response.error)) {
      [call.shard.leaderId, call.shard.isLeaderless] = [connection.node.id, false];
    }
    if (outcome === Outcome.APPLIED || outcome === Outcome.CONDITION_FAILED) {
      this.#retryCredit = Math.min(this.#retryCredit + 1, MAX_RETRY_CREDIT);
      return this.#finishCall(call, response);
    }
    const failure = response.error ?? kv.Error.create();
    if (this.#renewIdentity(call, failure, now)) {
      return this.#sendAttempt(call, now);
    }
    call.isUnknown ||= outcome !== Outcome.NOT_APPLIED && call.kind === "write";
    if (failure.reason === RefusalReason.ABANDONED) {
      // The node overestimates the delay if this machine was suspended. Otherwise the deadline ends the call.
      connection.stepClock();
      call.lastError = failure;
      this.#delayed.addCall(call, now + getBackoff(call.failureCount++, 10, 80));
    } else if (TRANSIENT_CODES.includes(failure.code)) {
      this.#retryCall(call, connection.node.id, failure, now);
    } else if (failure.code === ErrorCode.OVERLOADED && (call.isUnknown || this.#takeRetry(call, connection))) {
      call.lastError = failure;
      this.#delayed.addCall(call, now + getBackoff(call.overloadCount++, 10, 320));
    } else {
      call.isUnknown &&= outcome !== Outcome.NOT_APPLIED || !DEFINITE_CODES.includes(failure.code);
      this.#failCall(call, failure);
    }
  }

  /** Adopts the shard's time or epoch if that is safe, and reports whether it did. */
  #renewIdentity(call: Call, { shardTime, timeEpoch }: kv.Error, now: number): boolean {
    if (call.kind === "read" || call.renewalCount === 3) {
      return false;
    } else if (shardTime && !call.isUnknown) {
      call.setExpiry(Math.max(Number(shardTime.timeMs) - call.getAge(now), 0));
      call.setEpoch(shardTime.epoch);
      this.#isRoutingStale = true;
    } else if (timeEpoch && timeEpoch.ageMs > call.getAge(now) * 1.001 + 2) {
      call.setEpoch(timeEpoch.epoch);
    } else {
      return false;
    }
    call.renewalCount++;
    return true;
  }

  #takeRetry(call: Call, connection: Connection): boolean {
    if (call.overloadCount === 5 || connection.isShedding() || this.#retryCredit < RETRY_COST) {
      return false;
    }
    this.#retryCredit -= RETRY_COST;
    return true;
  }

  #retryCall(call: Call, nodeId: number, failure: kv.Error, now: number): void {
    const { shard } = call;
    if (concernsLeader(failure) && !call.acceptsFollower && call.term === shard.term) {
      if (failure.leaderNodeId !== 0 && this.#isUsable(failure.leaderNodeId, now)) {
        [shard.leaderId, shard.isLeaderless] = [failure.leaderNodeId, false];
      } else if (shard.leaderId === nodeId) {
        this.#isRoutingStale ||= shard.isLeaderless;
        [shard.leaderId, shard.isLeaderless] = [this.#getNextReplica(shard, nodeId, now), true];
      }
    }
    call.releaseCredit();
    call.lastError = failure;
    if (++call.failureCount <= 2) {
      this.#sendAttempt(call, now);
    } else {
      const sharedMs = call.acceptsFollower || CALL_REASONS.includes(failure.reason) ? this.#delayed.countCalls() * REPEAT_INTERVAL_MS : 0;
      // The other calls must not prolong a short lock.
      const minMs = Math.min(sharedMs, 10 * 4 ** (call.failureCount - 3));
      this.#delayed.addCall(call, now + Math.max(getBackoff(call.failureCount - 3, 10, 80), getBackoff(0, minMs, minMs)));
    }
  }

  #adoptLeaders(source: Connection, leaders: kv.Leadership[], now: number): void {
    const changedShards = new Set<Shard>();
    for (const { nodeId, shardIds, terms } of leaders) {
      this.#isRoutingStale ||= !this.#nodes.has(nodeId);
      shardIds.forEach((shardId, index) => {
        const shard = this.#shards[shardId - 1];
        if (terms[index] > shard.term) {
          [shard.leaderId, shard.term, shard.isLeaderless] = [nodeId, terms[index], false];
          changedShards.add(shard);
        }
      });
    }
    for (const call of changedShards.size > 0 ? this.#calls.listCalls() : []) {
      const { connection, shard } = call;
      if (changedShards.has(shard) && connection && connection !== source && connection.node.id !== shard.leaderId) {
        connection.removeCall(call);
        this.#sendAttempt(call, now);
      }
    }
  }

  #failCall(call: Call, error: kv.Error): void {
    call.connection?.removeCall(call);
    this.#delayed.removeCall(call);
    call.shard.waitingCalls[call.kind].delete(call);
    this.#finishCall(call, kv.Response.create({ outcome: call.isUnknown ? Outcome.UNKNOWN : Outcome.NOT_APPLIED, error }));
  }

  #finishCall(call: Call, response: kv.Response): void {
    this.#calls.removeCall(call);
    this.#outstandingSize -= call.encoded.length + CALL_OVERHEAD;
    call.shard.outstandingSize -= call.encoded.length + CALL_OVERHEAD;
    call.releaseCredit();
    if (call.sequence > 0) {
      call.shard.releaseSequence(call.sequence);
    }
    call.onDone(response);
  }

  #startTicks(): void {
    if (!this.#timer && !this.closing.signal.aborted) {
      this.#timer = setTimeout(() => this.#runTick(performance.now()), TICK_INTERVAL_MS);
    }
  }

  #runTick(now: number): void {
    for (const call of this.#calls.listDueCalls(now)) {
      const message = `the timeout of ${Math.round(call.deadline - call.startTime)} ms has passed: ${call.lastError?.message ?? "no response"}`;
      this.#failCall(call, this.#findCertificateRefusal(call.shard) ?? createFailure(ErrorCode.TIMEOUT, message, call.lastError?.reason));
    }
    for (const connection of this.path.takeTick(now) ? [...this.#connections] : []) {
      if (connection.checkSilence(now)) {
        const shards = [...new Set(connection.listCalls().map(({ shard }) => shard))];
        new Set(shards.map((shard) => this.#connectStandby(shard, now))).forEach((standby) => standby?.sendPing());
      }
    }
    this.#waitingShards.forEach((shard) => this.#sendWaitingCalls(shard, now));
    for (const call of this.#delayed.listDueCalls(now)) {
      this.#delayed.removeCall(call);
      this.#sendAttempt(call, now);
    }
    if (now - this.#refreshTime >= (this.#isRoutingStale ? MIN_REFRESH_INTERVAL_MS : REFRESH_INTERVAL_MS)) {
      this.#refreshRouting(now);
    }
    this.#timer = undefined;
    if (this.#calls.countCalls() > 0 || [...this.#connections].some(({ isAwaiting }) => isAwaiting)) {
      this.#startTicks();
    }
  }

  #sendWaitingCalls(shard: Shard, now: number): void {
    for (const calls of Object.values(shard.waitingCalls)) {
      for (const call of calls) {
        if (shard.isLeaderless && now < shard.probeTimes[call.kind]) {
          break;
        }
        calls.delete(call);
        this.#sendAttempt(call, now);
      }
    }
    if (shard.waitingCalls.read.size + shard.waitingCalls.write.size === 0) {
      this.#waitingShards.delete(shard);
    }
  }

  /** Returns undefined unless a replica refuses the client's certificate, and none is connected. */
  #findCertificateRefusal({ replicaIds }: Shard): kv.Error | undefined {
    const replicas = replicaIds.map((nodeId) => this.#nodes.get(nodeId));
    const refuser = replicas.some((node) => node?.connection?.isReady) ? undefined : replicas.find((node) => node?.certificateAlert);
    return refuser && createFailure(ErrorCode.PERMISSION_DENIED,
      `node ${refuser.id} refuses the client's certificate, which may be revoked or expired: ${refuser.certificateAlert}`);
  }

  #refreshRouting(now: number): void {
    [this.#isRoutingStale, this.#refreshTime] = [false, now];
    const ready = shuffleItems([...this.#connections]).find(({ isReady }) => isReady);
    if (ready) {
      ready.sendBatch({ getRouting: kv.GetRoutingRequest.create({ knownVersion: this.#version }) });
    } else if (!this.#isDiscovering) {
      this.#isDiscovering = true;
      void findRouting(this.target, this.closing.signal)
        .then((routing) => this.#adoptRouting(routing), () => (this.#isRoutingStale = true))
        .finally(() => (this.#isDiscovering = false));
    }
  }

  #adoptRouting(routing: kv.Routing): void {
    if (!routing.tentative || !this.#hasConfirmedTime) {
      this.#timeOffsetMs = Number(routing.clusterTimeMs) - performance.now();
    }
    this.#hasConfirmedTime ||= !routing.tentative;
    this.#isRoutingStale ||= routing.tentative;
    if (routing.version <= this.#version || routing.shards.length === 0) {
      return;
    }
    const previous = this.#nodes;
    this.#version = routing.version;
    this.#nodes = new Map(routing.nodes.map(({ id, clientAddress }) => {
      const known = previous.get(id);
      return [id, known?.address === clientAddress ? known : new Node(id, clientAddress)];
    }));
    this.#shards.forEach((shard, index) => ([shard.replicaIds, shard.standby] = [routing.shards[index].nodeIds, undefined]));
    for (const node of previous.values()) {
      if (this.#nodes.get(node.id) !== node) {
        node.connection?.close("the node has left the cluster or changed its address");
      }
    }
  }
}
