/**
 * The client of OneLog.
 *
 * A client sends each request to its shard's leader, batches concurrent calls, and gives every write an identity, so
 * that it can retry through timeouts, elections and restarts without applying a write twice.
 *
 * A write returns its result, or rejects with ConditionFailedError, NotAppliedError or UnknownOutcomeError.
 *
 * @packageDocumentation
 */

export { Client } from "./client.js";
export type { CallOptions, ConnectOptions, Consistency, ReadOptions, Resolution, ScanOptions, WriteOptions } from "./client.js";
export { ConditionFailedError, NotAppliedError, OneLogError, RequestError, UnknownOutcomeError } from "./errors.js";
export type { Change, ChangeBatch, ChangeFeed, ChangeSet, FeedOptions } from "./feed.js";
export { Operation } from "./operation.js";
export type { AppendOptions, Conditions, IncrementOptions, PutOptions, TtlOptions } from "./operation.js";
export type { Integer, StoredRecord, Value } from "./record.js";
