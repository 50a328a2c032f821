import tls from "node:tls";

import createHasher from "xxhash-wasm";

import { checkTimeout, REQUEST_DEFAULTS } from "./call.js";
import { waitForRouting } from "./discovery.js";
import { createError, NotAppliedError, type OneLogError } from "./errors.js";
import { type ChangeFeed, FEED_TYPES, type FeedOptions, openFeed } from "./feed.js";
import { parseAddress } from "./framing.js";
import * as kv from "./generated/onelog/v1/kv.js";
import {
  APPEND_TYPES, type AppendOptions, CONDITION_TYPES, type Conditions, createIncrement, createWrite, getMessages, INCREMENT_TYPES,
  type IncrementOptions, Operation, PUT_TYPES, type PutOptions,
} from "./operation.js";
import { checkArguments, type OptionTypes } from "./options.js";
import { convertDuration, convertInteger, createRecord, encodeValue, type Integer, type StoredRecord, type Value } from "./record.js";
import { Router } from "./router.js";

const SCAN_PAGE_LIMIT = 1000;
const CONSISTENCIES = { linearizable: kv.Consistency.LINEARIZABLE, follower: kv.Consistency.FOLLOWER, stale: kv.Consistency.STALE };
const IDEMPOTENCY_DEFAULTS = kv.Idempotency.create();

export interface ConnectOptions {
  /** The client addresses of some nodes, as an array or separated by commas. */
  endpoints: string | readonly string[];
  /** Required with several endpoints. The default is the environment variable ONELOG_CLUSTER_ID. */
  clusterId?: bigint | string;
  /** The cluster's ca, and the client's cert and key. */
  tls?: tls.SecureContextOptions;
  /** Bounds the connect, and is the default for all calls. The default is 30 seconds. */
  timeoutMs?: number;
}

export interface CallOptions {
  /** The call retries for this long, which is at most 55 minutes. */
  timeoutMs?: number;
  /** Ends the call as its timeout would. */
  signal?: AbortSignal;
}

export interface WriteOptions extends CallOptions {
  /** Identifies the write within its first partition key. A repeat, from any client, returns the first result. */
  idempotencyKey?: string;
  /** The time for which idempotencyKey is kept. The default is 24 hours. */
  retentionMs?: number;
}

export type Consistency = "linearizable" | "follower" | "stale";

export interface ReadOptions extends CallOptions {
  consistency?: Consistency;
}

export interface ScanOptions extends ReadOptions {
  startAfter?: string;
  endBefore?: string;
  reverse?: boolean;
  /** The greatest number of records. */
  limit?: number;
}

/** The final result of the write with an idempotency key. */
export interface Resolution {
  /** Undefined if the write was applied. Otherwise its own error, or a NotAppliedError with the code "cancelled". */
  readonly error: OneLogError | undefined;
  /** The results of an applied write. Only an append has a key. They need permission to read every key. */
  readonly records: StoredRecord[];
}

const CONNECT_TYPES: OptionTypes<ConnectOptions> = { endpoints: "checked", clusterId: "checked", tls: "checked", timeoutMs: "number" };
const CALL_TYPES: OptionTypes<CallOptions> = { timeoutMs: "number", signal: "signal" };
const READ_TYPES: OptionTypes<ReadOptions> = { ...CALL_TYPES, consistency: "string" };
const SCAN_TYPES: OptionTypes<ScanOptions> = { ...READ_TYPES, startAfter: "checked", endBefore: "checked", reverse: "boolean", limit: "number" };
const RESOLVE_TYPES: OptionTypes<Omit<WriteOptions, "idempotencyKey">> = { ...CALL_TYPES, retentionMs: "number" };
const WRITE_TYPES: OptionTypes<WriteOptions> = { ...RESOLVE_TYPES, idempotencyKey: "checked" };
const [PUT_CALL_TYPES, DELETE_CALL_TYPES, INCREMENT_CALL_TYPES, APPEND_CALL_TYPES] =
  [PUT_TYPES, CONDITION_TYPES, INCREMENT_TYPES, APPEND_TYPES].map((types) => ({ ...types, ...WRITE_TYPES }));
/** The node refuses a consistency in a transaction that writes. */
const TRANSACT_TYPES = { ...READ_TYPES, ...WRITE_TYPES };

function convertConsistency(consistency: Consistency = "linearizable"): kv.Consistency {
  if (!Object.hasOwn(CONSISTENCIES, consistency)) {
    throw new TypeError(`consistency is "${consistency}", expected linearizable, follower or stale`);
  }
  return CONSISTENCIES[consistency];
}

/** A connection to one cluster. Share one in the process, because it batches concurrent calls. */
export class Client {
  readonly #router: Router;
  readonly #timeoutMs: number;

  private constructor(router: Router, timeoutMs: number) {
    [this.#router, this.#timeoutMs] = [router, timeoutMs];
  }

  /** Fetches the cluster's routing. It retries until the timeout, unless no retry can help. */
  static async connect(options: ConnectOptions): Promise<Client> {
    checkArguments("connect", arguments.length, 1, options, CONNECT_TYPES);
    const endpoints = (typeof options.endpoints === "string" ? options.endpoints.split(",") : options.endpoints).map((text) => text.trim());
    const id = options.clusterId || process.env.ONELOG_CLUSTER_ID || 0n;
    const clusterId = convertInteger("clusterId", typeof id === "string" ? BigInt(id) : id);
    endpoints.forEach(parseAddress);
    if (endpoints.length === 0 || (endpoints.length > 1 && clusterId === 0n)) {
      throw new TypeError(`got ${endpoints.length} endpoints, expected one, or several and clusterId`);
    }
    const timeoutMs = checkTimeout(options.timeoutMs ?? 30_000);
    const target = { endpoints, clusterId, secureContext: options.tls && tls.createSecureContext(options.tls) };
    const hasher = await createHasher();
    const routing = await waitForRouting(target, timeoutMs);
    return new Client(new Router({ ...target, clusterId: routing.clusterId }, routing, (bytes) => hasher.h64Raw(bytes)), timeoutMs);
  }

  /** Ends all unanswered calls, as not applied or unknown, and closes the connections, which keep the process alive. */
  close(): void {
    this.#router.close();
  }

  [Symbol.dispose](): void {
    this.close();
  }

  /** Returns the record of key, or undefined if it is absent. */
  async get(key: string, options?: ReadOptions): Promise<StoredRecord | undefined> {
    checkArguments("get", arguments.length, 2, options, READ_TYPES);
    const record = await this.#executeOperation(Operation.get(key), options);
    return record.version === 0n ? undefined : record;
  }

  /** Executes Operation.put, and returns the new version. */
  async put(key: string, value: Value, options?: PutOptions & WriteOptions): Promise<StoredRecord> {
    checkArguments("put", arguments.length, 3, options, PUT_CALL_TYPES);
    return await this.#executeOperation(createWrite(kv.OperationType.PUT, key, value, options), options);
  }

  /** Executes Operation.delete. */
  async delete(key: string, options?: Conditions & WriteOptions): Promise<void> {
    checkArguments("delete", arguments.length, 2, options, DELETE_CALL_TYPES);
    await this.#executeOperation(new Operation(kv.OperationType.DELETE, key, options), options);
  }

  /** Executes Operation.increment, and returns the new counter and version. */
  async increment(key: string, delta: Integer, options?: IncrementOptions & WriteOptions): Promise<StoredRecord> {
    checkArguments("increment", arguments.length, 3, options, INCREMENT_CALL_TYPES);
    return await this.#executeOperation(createIncrement(key, delta, options), options);
  }

  /** Executes Operation.append, and returns the new record's key and version. */
  async append(prefix: string, value: Value, options?: AppendOptions & WriteOptions): Promise<StoredRecord> {
    checkArguments("append", arguments.length, 3, options, APPEND_CALL_TYPES);
    return await this.#executeOperation(createWrite(kv.OperationType.APPEND, prefix, value, options), options);
  }

  /** Removes every record of the partition of key, without running onExpiry, and the values in its stored results. */
  async erase(key: string, options?: WriteOptions): Promise<void> {
    checkArguments("erase", arguments.length, 2, options, WRITE_TYPES);
    await this.#executeOperation(new Operation(kv.OperationType.ERASE, key), options);
  }

  /** Applies all operations or none, in any shards, and returns one record for each. Later operations see earlier ones. */
  async transact(operations: readonly Operation[], options?: WriteOptions): Promise<StoredRecord[]> {
    checkArguments("transact", arguments.length, 2, options, TRANSACT_TYPES);
    const [response, keys] = [this.#sendOperations(operations, options), operations.map(({ key }) => key)];
    const { results } = checkOutcome(await response, keys);
    return keys.map((key, index) => createRecord(key, results[index]));
  }

  /**
   * Returns the result of the write with idempotencyKey in the partition of key, or else cancels that write. Call it within
   * the write's retention, after which an applied write counts as cancelled. A rejection means that nothing was learned.
   * key must be in the partition of the write's first operation. Any other partition answers cancelled, even for an applied write.
   */
  async resolve(key: string, idempotencyKey: string, options?: Omit<WriteOptions, "idempotencyKey">): Promise<Resolution> {
    checkArguments("resolve", arguments.length, 3, options, RESOLVE_TYPES);
    const response = checkOutcome(await this.#sendOperations([new Operation(kv.OperationType.RESOLVE, key)], { ...options, idempotencyKey }));
    const resolution = response.resolution ?? kv.Resolution.create();
    return resolution.outcome === kv.Outcome.APPLIED
      ? { error: undefined, records: response.results.map((result) => createRecord("", result)) }
      : { error: createError(resolution, response, []), records: [] };
  }

  /**
   * Iterates in key order over the records with prefix, which must contain a complete partition key. Each page of up to
   * 1,000 records is consistent by itself, and has its own timeout.
   */
  async *scan(prefix: string, options: ScanOptions = {}): AsyncGenerator<StoredRecord, void> {
    checkArguments("scan", arguments.length, 2, options, SCAN_TYPES);
    const { startAfter = "", endBefore = "", reverse = false, limit = Number.MAX_SAFE_INTEGER } = options;
    if (!Number.isSafeInteger(limit) || limit < 0) {
      throw new RangeError(`limit is ${limit}, expected an integer of at least 0`);
    }
    const scan = kv.ScanRequest.create({
      prefix: encodeValue("prefix", prefix), startAfter: encodeValue("startAfter", startAfter), endBefore: encodeValue("endBefore", endBefore),
      reverse, consistency: convertConsistency(options.consistency), allowEmpty: true,
    });
    for (let remainingCount = limit; remainingCount > 0;) {
      scan.limit = Math.min(remainingCount, SCAN_PAGE_LIMIT);
      const page = checkOutcome(await this.#router.executeRequest({ ...REQUEST_DEFAULTS, scan }, options.timeoutMs ?? this.#timeoutMs, options.signal));
      if ((reverse || endBefore) && !page.isRanged) {
        throw new NotAppliedError("invalid", undefined, "reverse and endBefore need format version 5: upgrade every node");
      }
      yield* page.results.map((result) => createRecord("", result));
      remainingCount = page.more ? remainingCount - page.results.length : 0;
      const nextBound = reverse ? page.nextEndBefore : page.nextStartAfter;
      scan[reverse ? "endBefore" : "startAfter"] = nextBound.length > 0 ? nextBound : (page.results.at(-1)?.key ?? nextBound);
    }
  }

  /**
   * Iterates without end over the batches of committed changes, each once, through node failures. It throws NotAppliedError
   * if it cannot continue, or no node serves it for the client's timeout.
   *
   * Awaiting the result returns the feed once it has its position, so that it has every later write. Unless the result is
   * awaited, the client delays its calls for the feed's prefix until then, which the feed could otherwise miss.
   */
  readChanges(options: FeedOptions = {}): ChangeFeed & PromiseLike<ChangeFeed> {
    checkArguments("readChanges", arguments.length, 1, options, FEED_TYPES);
    return openFeed(this.#router, options, this.#timeoutMs);
  }

  async #executeOperation(operation: Operation, options?: ReadOptions & WriteOptions): Promise<StoredRecord> {
    return createRecord(operation.key, checkOutcome(await this.#sendOperations([operation], options), [operation.key]).results[0]);
  }

  #sendOperations(operations: readonly Operation[], options: ReadOptions & WriteOptions = {}): Promise<kv.Response> {
    const { idempotencyKey, retentionMs, consistency, timeoutMs = this.#timeoutMs, signal } = options;
    const request = { ...REQUEST_DEFAULTS, operations: getMessages("operations", operations), consistency: convertConsistency(consistency) };
    if (idempotencyKey !== undefined || retentionMs !== undefined) {
      const key = encodeValue("idempotencyKey", idempotencyKey === undefined ? "" : idempotencyKey);
      request.idempotency = { ...IDEMPOTENCY_DEFAULTS, key, retentionMs: convertDuration("retentionMs", retentionMs) };
    }
    return this.#router.executeRequest(request, timeoutMs, signal);
  }
}

function checkOutcome(response: kv.Response, keys: readonly string[] = []): kv.Response {
  if (response.outcome !== kv.Outcome.APPLIED) {
    throw createError(response, response, keys);
  }
  return response;
}
