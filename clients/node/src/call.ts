/** A call, its shard and its identity. Times are milliseconds of performance.now(). */

import type { Connection } from "./connection.js";
import type { Credits } from "./credits.js";
import * as kv from "./generated/onelog/v1/kv.js";

const MAX_TIMEOUT_MS = 55 * 60_000;
const DEFAULT_RETENTION_MS = 24 * 3600_000;
export const SLOT_COUNT = 65535;
const [OPENING_BRACE, CLOSING_BRACE] = Buffer.from("{}");

export const REQUEST_DEFAULTS = kv.Request.create();
const SESSION_DEFAULTS = kv.Session.create();

export function getSlot(key: Uint8Array, hashBytes: (bytes: Uint8Array) => bigint): number {
  const start = key.indexOf(OPENING_BRACE) + 1;
  const end = start > 0 ? key.indexOf(CLOSING_BRACE, start) : 0;
  return Number(hashBytes(end > start ? key.subarray(start, end) : key) % BigInt(SLOT_COUNT));
}

export function checkTimeout(timeoutMs: number): number {
  if (typeof timeoutMs !== "number" || !(timeoutMs > 0 && timeoutMs <= MAX_TIMEOUT_MS)) {
    throw new RangeError(`timeoutMs is ${timeoutMs}, expected more than 0 and at most ${MAX_TIMEOUT_MS}`);
  }
  return timeoutMs;
}

/**
 * What a client knows about one shard.
 *
 * Invariant: every session sequence below firstUnanswered belongs to a call that has returned.
 */
export class Shard {
  leaderId: number;
  term = 0n;
  timeEpoch = 0n;
  /** While leaderId is only a guess, one write and one read per backoff are sent, at these times. */
  isLeaderless = false;
  readonly probeTimes = { read: 0, write: 0 };
  /** The other calls wait here. */
  readonly waitingCalls = { read: new Set<Call>(), write: new Set<Call>() };
  /** The connection to another replica, which pushes the leader's successor. */
  standby: Connection | undefined;
  /** A lost standby is replaced at this random time, so that not all clients dial at once, or after silence. */
  standbyTime = 0;
  nextSequence = 1;
  firstUnanswered = 1;
  outstandingSize = 0;
  readonly #returnedSequences = new Set<number>();

  constructor(public replicaIds: number[]) {
    this.leaderId = replicaIds[0];
  }

  releaseSequence(sequence: number): void {
    this.#returnedSequences.add(sequence);
    while (this.#returnedSequences.delete(this.firstUnanswered)) {
      this.firstUnanswered++;
    }
  }
}

/** One request. It has at most one current attempt, which is in connection under requestId. */
export class Call {
  /** The caller's request. An attempt consists of these bytes and the encoded attemptFields, which protobuf merges. */
  readonly encoded: Uint8Array;
  readonly attemptFields = { ...REQUEST_DEFAULTS };
  readonly kind: "read" | "write";
  readonly acceptsFollower: boolean;
  readonly hasKey: boolean;
  readonly startTime = performance.now();
  readonly wallStartTime = Date.now();
  readonly deadline: number;
  connection: Connection | undefined;
  credits: Credits | undefined;
  lastError: kv.Error | undefined;
  /** Set once an attempt of a write may have taken effect without a known result. */
  isUnknown = false;
  sequence = 0;
  requestId = 0;
  sendTime = 0;
  term = 0n;
  failureCount = 0;
  overloadCount = 0;
  renewalCount = 0;

  constructor(
    readonly request: kv.Request, readonly shard: Shard, timeoutMs: number,
    readonly onDone: (response: kv.Response) => void,
  ) {
    const isRead = request.operations.every(({ type }) => type === kv.OperationType.GET || type === kv.OperationType.CHECK);
    this.encoded = kv.Request.encode(request).finish();
    this.kind = isRead ? "read" : "write";
    this.acceptsFollower = isRead && (request.scan ?? request).consistency !== kv.Consistency.LINEARIZABLE;
    this.hasKey = !isRead && request.idempotency !== undefined;
    this.deadline = this.startTime + checkTimeout(timeoutMs);
  }

  /** Only the wall clock shows a suspension of the machine. */
  getAge(now: number): number {
    return Math.max(now - this.startTime, Date.now() - this.wallStartTime);
  }

  /** Reports whether the call may read or write a key with prefix. The key of a scan or an append is a prefix. */
  mayUsePrefix(prefix: Uint8Array): boolean {
    const overlaps = (key: Uint8Array) => Buffer.compare(key.subarray(0, prefix.length), prefix.subarray(0, key.length)) === 0;
    const { operations, scan } = this.request;
    return scan ? overlaps(scan.prefix) : operations.some(({ type, key }) => type === kv.OperationType.ERASE || overlaps(key));
  }

  openSession(clientId: bigint): void {
    this.sequence = this.shard.nextSequence++;
    this.attemptFields.session = {
      ...SESSION_DEFAULTS, clientId, sequence: BigInt(this.sequence), firstUnanswered: BigInt(this.shard.firstUnanswered),
    };
  }

  /** Makes the shard refuse attempts that could outlast the stored result. startMs is in cluster time. */
  setExpiry(startMs: number): void {
    const fields = this.attemptFields;
    if (fields.session) {
      fields.session.expiresAtMs = BigInt(Math.floor(startMs + Math.max(this.deadline - this.startTime, 120_000) + 10_000));
    } else {
      const retentionMs = Number(this.request.idempotency?.retentionMs) || DEFAULT_RETENTION_MS;
      fields.retryDeadlineMs = BigInt(Math.floor(startMs) + Math.min(Math.max(Math.floor(retentionMs / 4), 30_000), MAX_TIMEOUT_MS));
    }
  }

  setEpoch(epoch: bigint): void {
    const { shard, attemptFields: fields } = this;
    shard.timeEpoch = epoch > shard.timeEpoch ? epoch : shard.timeEpoch;
    if (fields.session) {
      fields.session.timeEpoch = shard.timeEpoch;
    } else {
      fields.retryTimeEpoch = shard.timeEpoch;
    }
  }

  /** Precedes the first retry or the end. A call that retries for a failed shard must not exclude the other shards. */
  releaseCredit(): void {
    if (this.credits) {
      this.credits.callCount--;
      this.credits = undefined;
    }
  }
}
