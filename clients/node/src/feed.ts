/** The change feed, which has a connection of its own. */

import { setTimeout as sleep } from "node:timers/promises";

import { getBackoff } from "./connection.js";
import { shuffleItems } from "./discovery.js";
import { NotAppliedError } from "./errors.js";
import { describeError, dialNode, encodeFrame, FEED_MAGIC, readFrames } from "./framing.js";
import * as feed from "./generated/onelog/v1/feed.js";
import { convertTime, copyBytes, encodeValue } from "./record.js";
import type { Router } from "./router.js";

/** A node sends a batch every second. */
const SILENCE_TIMEOUT_MS = 10_000;

export interface FeedOptions {
  /** Only keys with this prefix. */
  prefix?: string;
  /** The cursor of the last batch that was processed. Without one, the feed starts now. */
  cursor?: string;
  /** Without a cursor, the feed starts with the existing records. */
  fromSnapshot?: boolean;
  /** consumerCount consumers share the shards, and this is the one with consumerIndex, from 0. */
  consumerIndex?: number;
  consumerCount?: number;
  /** Makes the iteration throw the signal's reason. */
  signal?: AbortSignal;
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
}

export interface ChangeBatch {
  readonly changeSets: ChangeSet[];
  /** Continues after this batch. */
  readonly cursor: string;
  /** If set, the changes so far are a state that the cluster had. */
  readonly cutTime: Date | undefined;
}

function convertChangeSet(source: feed.ChangeSet): ChangeSet {
  const changes = source.changes.map(({ type, key, value, delta, version, expiresAtMs }) => ({
    type: feed.Change_Type[type].toLowerCase() as Change["type"],
    key: copyBytes(key).toString(), value: copyBytes(value), delta, version, expiresAt: convertTime(expiresAtMs),
  }));
  const { shard, index: logIndex, timeMs, idempotencyKey, transactionId, isSnapshot } = source;
  return { shard, logIndex, time: new Date(Number(timeMs)), idempotencyKey: copyBytes(idempotencyKey).toString(), transactionId, isSnapshot, changes };
}

/** @internal */
export async function* readBatches(router: Router, options: FeedOptions, timeoutMs: number): AsyncGenerator<ChangeBatch, void> {
  const request = feed.ChangesRequest.create({ ...options, prefix: encodeValue("prefix", options.prefix ?? "") });
  const signal = options.signal ? AbortSignal.any([options.signal, router.closing.signal]) : router.closing.signal;
  let [deadline, failureCount, untried] = [performance.now() + timeoutMs, 0, [] as string[]];
  while (!signal.aborted) {
    untried = untried.length > 0 ? untried : shuffleItems(router.listAddresses());
    const [address, frame] = [untried.pop()!, encodeFrame(feed.ChangesRequest.encode(request).finish())];
    try {
      const socket = dialNode(address, router.target.secureContext, FEED_MAGIC, router.target.clusterId);
      socket.write(frame);
      for await (const body of readFrames(socket, SILENCE_TIMEOUT_MS, signal)) {
        const { changeSets, cursor, cut, failure } = feed.ChangeBatch.decode(body);
        if (failure) {
          const isTransient = failure.code === "unavailable" || failure.code === "overloaded";
          throw isTransient ? new Error(failure.message) : new NotAppliedError(failure.code, undefined, failure.message);
        }
        request.cursor = cursor || request.cursor;
        yield { changeSets: changeSets.map(convertChangeSet), cursor: request.cursor, cutTime: cut && new Date(Number(cut.timeMs)) };
        [deadline, failureCount] = [performance.now() + timeoutMs, 0];
      }
    } catch (error) {
      if (error instanceof NotAppliedError) {
        throw error;
      } else if (performance.now() >= deadline && !signal.aborted) {
        throw new NotAppliedError("unavailable", "connection_failed", `${address}: ${describeError(error)}`);
      }
    }
    router.requestRefresh();
    await sleep(getBackoff(failureCount++, 200, 2000), undefined, { signal }).catch(() => {});
  }
  options.signal?.throwIfAborted();
  throw new NotAppliedError("unavailable", "client_closed", "the client is closed");
}
