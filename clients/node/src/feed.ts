/** The change feed, which has a connection of its own. */

import type { Socket } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

import { CERTIFICATE_ALERT, getBackoff } from "./connection.js";
import { shuffleItems } from "./discovery.js";
import { NotAppliedError } from "./errors.js";
import { describeError, dialNode, encodeFrame, FEED_MAGIC, readFrames } from "./framing.js";
import * as feed from "./generated/onelog/v1/feed.js";
import type { OptionTypes } from "./options.js";
import { convertTime, copyBytes, encodeValue } from "./record.js";
import type { Router } from "./router.js";

/** A node sends a batch every second. A third of the client's timeout applies within these bounds. */
const [MIN_SILENCE_TIMEOUT_MS, MAX_SILENCE_TIMEOUT_MS] = [2000, 10_000];

export interface FeedOptions {
  /** Only keys with this prefix. */
  prefix?: string;
  /** The cursor of the last batch that was processed. Without one, the feed starts now. */
  cursor?: string | null;
  /** Without a cursor, the feed starts with the existing records. */
  fromSnapshot?: boolean;
  /** consumerCount consumers share the shards, and this is the one with consumerIndex, from 0. */
  consumerIndex?: number;
  consumerCount?: number;
  /** Makes the iteration throw the signal's reason. */
  signal?: AbortSignal;
}

/** @internal */
export const FEED_TYPES: OptionTypes<FeedOptions> = {
  prefix: "checked", cursor: "checked", fromSnapshot: "boolean", consumerIndex: "number", consumerCount: "number", signal: "signal",
};

/** It ends only with an error. After one, a further read tries again from the same position. */
export interface ChangeFeed extends AsyncIterableIterator<ChangeBatch> {
  next(): Promise<IteratorYieldResult<ChangeBatch>>;
  /** Closes the feed, as does leaving a "for await" loop. */
  return(value?: undefined): Promise<IteratorReturnResult<undefined>>;
}

/** The new state of one record. */
export interface Change {
  readonly type: "put" | "delete" | "increment" | "expire";
  readonly key: string;
  /** Also set by an increment. */
  readonly value: Buffer;
  readonly delta: bigint;
  /** 0 after a removal. */
  readonly version: bigint;
  readonly expiresAt: Date | undefined;
  /** If set, the record stays after expiresAt, until a change removes it. */
  readonly hasOnExpiry: boolean;
}

/** What one request has changed in one shard. */
export interface ChangeSet {
  readonly shard: number;
  readonly logIndex: bigint;
  readonly time: Date;
  readonly idempotencyKey: string;
  /** Shared by the parts of a transaction across shards, and otherwise 0. */
  readonly transactionId: bigint;
  readonly isSnapshot: boolean;
  readonly changes: Change[];
  /** Unless it is empty, the set begins an erasure, whose deletes follow in later sets. */
  readonly erasedPartitionKey: string;
}

export interface ChangeBatch {
  readonly changeSets: ChangeSet[];
  /** Continues after this batch. */
  readonly cursor: string;
  /** If set, the changes so far are a state that the cluster had. */
  readonly cutTime: Date | undefined;
}

function convertChangeSet(source: feed.ChangeSet): ChangeSet {
  const changes = source.changes.map(({ type, key, value, delta, version, expiresAtMs, hasOnExpiry }) => ({
    type: feed.Change_Type[type].toLowerCase() as Change["type"],
    key: copyBytes(key).toString(), value: copyBytes(value), delta, version, expiresAt: convertTime(expiresAtMs), hasOnExpiry,
  }));
  const { shard, index: logIndex, timeMs, transactionId, isSnapshot } = source;
  const [idempotencyKey, erasedPartitionKey] = [copyBytes(source.idempotencyKey).toString(), copyBytes(source.erasedPartitionKey).toString()];
  return { shard, logIndex, time: new Date(Number(timeMs)), idempotencyKey, transactionId, isSnapshot, changes, erasedPartitionKey };
}

/**
 * Receives the batches of one feed, through node failures.
 *
 * Invariants:
 * - A new connection continues after the last batch that was received, and each batch is returned once, in order.
 * - A failure before the first position is permanent, because a later start would omit changes.
 */
class FeedReader implements ChangeFeed {
  /** The first batch of a feed that starts now, until it is returned. */
  start: Promise<ChangeBatch> | undefined;
  readonly #router: Router;
  readonly #request: feed.ChangesRequest;
  readonly #timeoutMs: number;
  readonly #userSignal: AbortSignal | undefined;
  readonly #closing = new AbortController();
  readonly #signal: AbortSignal;
  #frames: AsyncGenerator<Buffer, never> | undefined;
  #socket: Socket | undefined;
  #needsAcknowledgement = false;
  #lastRead: Promise<unknown> = Promise.resolve();
  #untried: string[] = [];
  #address = "";
  /** These count from the first failure since the last cut or new cursor, or from the start without a position. */
  #failureCount = 0;
  #deadline = Infinity;
  /** The time from a batch to the next read is the consumer's, and postpones the deadline. */
  #batchTime: number | undefined;
  /** Empty, or describes a TLS alert about the certificate since the last frame of any node. */
  #certificateAlert = "";

  constructor(router: Router, { signal, prefix = "", cursor, ...options }: FeedOptions, timeoutMs: number) {
    if (typeof (cursor ?? "") !== "string") {
      throw new TypeError(`cursor has the type ${typeof cursor}, expected a string`);
    }
    this.#request = feed.ChangesRequest.create({ ...options, prefix: encodeValue("prefix", prefix), cursor: cursor ?? "", sendsAcknowledgements: true });
    // This refuses numbers that are out of range.
    feed.ChangesRequest.encode(this.#request);
    [this.#router, this.#timeoutMs, this.#userSignal] = [router, timeoutMs, signal];
    this.#signal = AbortSignal.any([router.closing.signal, this.#closing.signal, ...(signal ? [signal] : [])]);
    if (!this.#request.cursor && !this.#request.fromSnapshot) {
      this.#deadline = performance.now() + timeoutMs;
      this.start = this.#receiveBatch();
      router.startingFeeds.set(this, this.#request.prefix);
      void this.start.catch(() => {}).then(() => router.startingFeeds.delete(this));
    }
  }

  [Symbol.asyncIterator](): this {
    return this;
  }

  next(): Promise<IteratorYieldResult<ChangeBatch>> {
    const read = this.#lastRead.then(async () => {
      this.#throwIfClosed();
      const value = await (this.start ?? this.#receiveBatch());
      this.start = undefined;
      return { done: false as const, value };
    });
    this.#lastRead = read.catch(() => {});
    return read;
  }

  return(): Promise<IteratorReturnResult<undefined>> {
    this.#closing.abort();
    return Promise.resolve({ done: true, value: undefined });
  }

  #throwIfClosed(): void {
    this.#userSignal?.throwIfAborted();
    if (this.#signal.aborted) {
      throw new NotAppliedError("unavailable", "client_closed", "the client or the feed is closed");
    }
  }

  async #receiveBatch(): Promise<ChangeBatch> {
    if (this.#batchTime !== undefined) {
      [this.#deadline, this.#batchTime] = [this.#deadline + performance.now() - this.#batchTime, undefined];
    }
    for (;;) {
      this.#throwIfClosed();
      try {
        if (this.#frames && this.#needsAcknowledgement && this.#socket?.writable) {
          this.#socket.write(encodeFrame(new Uint8Array()));
        }
        this.#frames ??= this.#connectNode();
        return this.#acceptBatch(feed.ChangeBatch.decode((await this.#frames.next()).value));
      } catch (error) {
        await this.#frames?.throw(error).catch(() => {});
        [this.#frames, this.#deadline] = [undefined, Math.min(this.#deadline, performance.now() + this.#timeoutMs)];
        if (error instanceof NotAppliedError) {
          throw error;
        } else if (CERTIFICATE_ALERT.test(describeError(error))) {
          this.#certificateAlert = `${this.#address} refuses the client's certificate, which may be revoked or expired: ${describeError(error)}`;
        }
        if (performance.now() >= this.#deadline && !this.#signal.aborted) {
          this.#deadline = Infinity;
          if (this.#certificateAlert) {
            throw new NotAppliedError("permission_denied", undefined, this.#certificateAlert);
          }
          throw new NotAppliedError("unavailable", "connection_failed", `${this.#address}: ${describeError(error)}`);
        }
      }
      this.#router.requestRefresh();
      await sleep(getBackoff(this.#failureCount++, 200, 2000), undefined, { signal: this.#signal }).catch(() => {});
    }
  }

  #connectNode(): AsyncGenerator<Buffer, never> {
    this.#untried = this.#untried.length > 0 ? this.#untried : shuffleItems(this.#router.listAddresses());
    this.#address = this.#untried.pop()!;
    const socket = dialNode(this.#address, this.#router.target.secureContext, FEED_MAGIC, this.#router.target.clusterId);
    socket.write(encodeFrame(feed.ChangesRequest.encode(this.#request).finish()));
    this.#socket = socket;
    return readFrames(socket, Math.min(Math.max(this.#timeoutMs / 3, MIN_SILENCE_TIMEOUT_MS), MAX_SILENCE_TIMEOUT_MS), this.#signal);
  }

  #acceptBatch({ changeSets, cursor, cut, failure, needsAcknowledgement }: feed.ChangeBatch): ChangeBatch {
    this.#certificateAlert = "";
    if (failure) {
      const isTransient = failure.code === "unavailable" || failure.code === "overloaded";
      throw isTransient ? new Error(failure.message) : new NotAppliedError(failure.code, undefined, failure.message);
    }
    const batch = { changeSets: changeSets.map(convertChangeSet), cursor, cutTime: cut && new Date(Number(cut.timeMs)) };
    // A node that can read no shard still repeats the cursor.
    if (cut || cursor !== this.#request.cursor) {
      [this.#failureCount, this.#deadline] = [0, Infinity];
    }
    [this.#request.cursor, this.#needsAcknowledgement, this.#batchTime] = [cursor, needsAcknowledgement, performance.now()];
    return batch;
  }
}

/** @internal */
export function openFeed(router: Router, options: FeedOptions, timeoutMs: number): ChangeFeed & PromiseLike<ChangeFeed> {
  const reader = new FeedReader(router, options, timeoutMs);
  return {
    next: () => reader.next(),
    return: () => reader.return(),
    [Symbol.asyncIterator]: () => reader,
    then(onFulfilled, onRejected) {
      router.startingFeeds.delete(reader);
      return Promise.resolve(reader.start).then(() => reader).then(onFulfilled, onRejected);
    },
  };
}
