import type * as kv from "./generated/onelog/v1/kv.js";

/** A string is stored as UTF-8. */
export type Value = string | Uint8Array;

/** A signed 64-bit integer. A number must be a safe integer. */
export type Integer = bigint | number;

/** The result of one operation, or one record of a scan. */
export interface StoredRecord {
  /** After an append, the new record's key. */
  readonly key: string;
  /** Set by a get or scan. */
  readonly value: Buffer;
  /** Set by an increment. */
  readonly counter: bigint;
  /** Grows with each change of the key. 0 means absent, unless isErased or isOmitted is set. */
  readonly version: bigint;
  /** Set by a get or scan of a record with a TTL. */
  readonly expiresAt: Date | undefined;
  /** Set instead of the fields above, in the repeat of a write whose partition was erased since. */
  readonly isErased: boolean;
  /** Set instead of them if the operation has returned nothing of its record, as with omitResult. */
  readonly isOmitted: boolean;
}

const EMPTY = Buffer.alloc(0);

/** Returns bytes that the caller cannot change. Refuses a lone surrogate, with which different strings would have the same bytes. */
export function encodeValue(name: string, value: Value): Uint8Array {
  if (value instanceof Uint8Array) {
    return Buffer.from(value);
  } else if (typeof value !== "string" || !value.isWellFormed()) {
    throw new TypeError(`${name} is neither a well-formed string nor a Uint8Array`);
  }
  return Buffer.from(value);
}

/** Copies bytes, which would otherwise retain their whole batch. */
export function copyBytes(bytes: Uint8Array): Buffer {
  return bytes.length > 0 ? Buffer.from(bytes) : EMPTY;
}

export function convertInteger(name: string, value: Integer): bigint {
  if (typeof value !== "bigint" && !Number.isSafeInteger(value)) {
    throw new RangeError(`${name} is ${value}, expected a bigint or a safe integer`);
  }
  return BigInt(value);
}

/** Returns 0 for undefined. */
export function convertDuration(name: string, milliseconds: number | undefined): bigint {
  if (milliseconds !== undefined && !(milliseconds > 0)) {
    throw new RangeError(`${name} is ${milliseconds}, expected a positive number`);
  }
  return convertInteger(name, Math.ceil(milliseconds ?? 0));
}

/** Returns undefined for 0. */
export function convertTime(unixMs: bigint): Date | undefined {
  return unixMs === 0n ? undefined : new Date(Number(unixMs));
}

/** The result's own key, if it has one, replaces key. */
export function createRecord(key: string, result: kv.Result): StoredRecord {
  return {
    key: result.key.length > 0 ? copyBytes(result.key).toString() : key,
    value: copyBytes(result.value),
    counter: result.counter,
    version: result.version,
    expiresAt: convertTime(result.expiresAtMs),
    isErased: result.isErased,
    isOmitted: result.isOmitted,
  };
}
