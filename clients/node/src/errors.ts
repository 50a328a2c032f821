import * as kv from "./generated/onelog/v1/kv.js";
import { createRecord, type StoredRecord } from "./record.js";

/** The base class of all outcomes other than applied. */
export class OneLogError extends Error {
  override name = this.constructor.name;
}

/** A condition or bound did not hold, and nothing changed. The operation at index saw the record current. */
export class ConditionFailedError extends OneLogError {
  constructor(readonly index: number, readonly current: StoredRecord) {
    const state = current.isErased || current.isOmitted ? ", whose result is omitted or erased" : ` found version ${current.version}`;
    super(`condition failed: operation ${index}${state}`);
  }
}

/** A failure with a code, such as "overloaded", and for some codes a reason, such as "no_majority". */
export class RequestError extends OneLogError {
  constructor(readonly code: string, readonly reason: string | undefined, message: string) {
    super(`${code}: ${message}`);
  }
}

/** This call changed nothing and never will. */
export class NotAppliedError extends RequestError {}

/** The write may have taken effect, or may still. Repeat it with the same idempotency key. */
export class UnknownOutcomeError extends RequestError {}

/** @internal Returns the error for the status of response or of its resolution. keys may be empty. */
export function createError(status: kv.Resolution, response: kv.Response, keys: readonly string[]): OneLogError {
  if (status.outcome === kv.Outcome.CONDITION_FAILED) {
    const current = createRecord(keys[response.failedIndex] ?? "", response.results[0] ?? kv.Result.create());
    return new ConditionFailedError(response.failedIndex, current);
  }
  const { code, reason, message } = status.error ?? kv.Error.create();
  const errorClass = status.outcome === kv.Outcome.NOT_APPLIED ? NotAppliedError : UnknownOutcomeError;
  const reasonName = reason ? String(kv.RefusalReason[reason] ?? reason).toLowerCase() : undefined;
  return new errorClass(String(kv.ErrorCode[code] ?? code).toLowerCase(), reasonName, message);
}
