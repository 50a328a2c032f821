/** The driver of test/conformance. */

import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

import * as onelog from "@dorellpay/onelog";

import * as feed from "../src/generated/onelog/v1/feed.js";
import * as kv from "../src/generated/onelog/v1/kv.js";

const { ONELOG_ENDPOINTS = "", ONELOG_TLS_CA, ONELOG_TLS_CERT = "", ONELOG_TLS_KEY = "" } = process.env;
const tls = ONELOG_TLS_CA ? { ca: readFileSync(ONELOG_TLS_CA), cert: readFileSync(ONELOG_TLS_CERT), key: readFileSync(ONELOG_TLS_KEY) } : undefined;
const client = await onelog.Client.connect({ endpoints: ONELOG_ENDPOINTS, tls, timeoutMs: Number(process.env.ONELOG_TIMEOUT_MS) });

const decodeText = (bytes: Uint8Array) => Buffer.from(bytes).toString();
const convertDate = (date?: Date) => BigInt(date?.getTime() ?? 0);
const printMessage = (bytes: Uint8Array) => console.log(Buffer.from(bytes).toString("base64"));

/** Calls the method that Client and Operation have for the type of operation. */
function callMethod<Result>(
  receiver: Record<"get" | "put" | "delete" | "increment" | "append", (...values: never[]) => Result>, operation: kv.Operation, callOptions = {},
): Result {
  const { type, key, value, delta, min, max, condition, expectedVersion, expectedValue, ttlMs, onExpiry } = operation;
  const options = {
    ...callOptions, min, max, omitResult: operation.omitsResults || undefined, ttlMs: Number(ttlMs) || undefined,
    ifAbsent: condition === kv.Condition.ABSENT || undefined, ifPresent: condition === kv.Condition.PRESENT || undefined,
    ifVersion: condition === kv.Condition.VERSION ? expectedVersion : undefined,
    ifValue: condition === kv.Condition.VALUE ? expectedValue : undefined,
    onExpiry: onExpiry.length > 0 ? kv.OperationList.decode(onExpiry).operations.map((step) => callMethod(onelog.Operation, step)) : undefined,
  };
  const name = kv.OperationType[type].split("_")[0].toLowerCase() as keyof typeof receiver;
  const extras: Record<string, unknown[]> = { put: [value], append: [value], increment: [delta] };
  const hasOptions = Object.values(options).some((option) => option !== undefined);
  return Reflect.apply(receiver[name], receiver, [decodeText(key), ...(extras[name] ?? []), ...(hasOptions ? [options] : [])]) as Result;
}

function convertRecord(record?: onelog.StoredRecord | void): kv.Result {
  return kv.Result.create(record ? { ...record, key: Buffer.from(record.key), expiresAtMs: convertDate(record.expiresAt) } : {});
}

function convertError(error: unknown): kv.Response {
  if (error instanceof onelog.ConditionFailedError) {
    return kv.Response.create({ outcome: kv.Outcome.CONDITION_FAILED, failedIndex: error.index, results: [convertRecord(error.current)] });
  } else if (!(error instanceof onelog.RequestError)) {
    return kv.Response.create({ error: { message: String(error) } });
  }
  const code = kv.ErrorCode[error.code.toUpperCase() as keyof typeof kv.ErrorCode];
  const reason = kv.RefusalReason[error.reason?.toUpperCase() as keyof typeof kv.RefusalReason];
  const outcome = error instanceof onelog.NotAppliedError ? kv.Outcome.NOT_APPLIED : kv.Outcome.UNKNOWN;
  return kv.Response.create({ outcome, error: { code, reason, message: error.message } });
}

async function executeRequest({ operations, scan, idempotency, consistency, timeoutMs }: kv.Request): Promise<kv.Response> {
  const options = {
    timeoutMs, idempotencyKey: idempotency && decodeText(idempotency.key), retentionMs: Number(idempotency?.retentionMs) || undefined,
    consistency: (scan?.consistency ?? consistency) ? kv.Consistency[scan?.consistency ?? consistency].toLowerCase() as onelog.Consistency : undefined,
  };
  const response = kv.Response.create({ outcome: kv.Outcome.APPLIED });
  if (scan) {
    const bounds = { startAfter: decodeText(scan.startAfter), endBefore: decodeText(scan.endBefore), limit: scan.limit || undefined };
    for await (const record of client.scan(decodeText(scan.prefix), { ...options, ...bounds, reverse: scan.reverse })) {
      response.results.push(convertRecord(record));
    }
  } else if (operations.length !== 1 || operations[0].type === kv.OperationType.CHECK) {
    response.results = (await client.transact(operations.map((step) => callMethod(onelog.Operation, step)), options)).map(convertRecord);
  } else if (operations[0].type === kv.OperationType.RESOLVE) {
    const { error, records } = await client.resolve(decodeText(operations[0].key), options.idempotencyKey!, { timeoutMs, retentionMs: options.retentionMs });
    const status = error ? convertError(error) : { ...response, results: records.map(convertRecord) };
    Object.assign(response, { resolution: kv.Resolution.create(status), results: status.results, failedIndex: status.failedIndex });
  } else {
    response.results = [convertRecord(await callMethod<Promise<onelog.StoredRecord | undefined | void>>(client, operations[0], options))];
  }
  return response;
}

async function printChanges({ prefix, cursor, fromSnapshot, consumerIndex, consumerCount }: feed.ChangesRequest): Promise<void> {
  const options = { prefix: decodeText(prefix), cursor, fromSnapshot, consumerIndex, consumerCount };
  let delayMs = Number(process.env.ONELOG_FIRST_BATCH_DELAY_MS);
  try {
    for await (const { changeSets, cursor, cutTime } of client.readChanges(options)) {
      printMessage(feed.ChangeBatch.encode(feed.ChangeBatch.create({
        cursor, cut: cutTime && { timeMs: convertDate(cutTime) },
        changeSets: changeSets.map((set) => ({
          ...set, index: set.logIndex, timeMs: convertDate(set.time), idempotencyKey: Buffer.from(set.idempotencyKey),
          erasedPartitionKey: Buffer.from(set.erasedPartitionKey),
          changes: set.changes.map((change) => ({
            ...change, type: feed.Change_Type[change.type.toUpperCase() as keyof typeof feed.Change_Type],
            key: Buffer.from(change.key), expiresAtMs: convertDate(change.expiresAt),
          })),
        })),
      })).finish());
      await sleep(delayMs);
      delayMs = 0;
    }
  } catch (error) {
    const { code, message } = error as onelog.RequestError;
    printMessage(feed.ChangeBatch.encode(feed.ChangeBatch.create({ failure: { code, message } })).finish());
  }
}

console.log("ready");
if (process.argv[3]) {
  void printChanges(feed.ChangesRequest.decode(Buffer.from(process.argv[3], "base64")));
}
for await (const line of createInterface({ input: process.stdin })) {
  const request = kv.Request.decode(Buffer.from(line, "base64"));
  void executeRequest(request).catch(convertError).then((response) => printMessage(kv.Response.encode({ ...response, id: request.id }).finish()));
}
client.close();
