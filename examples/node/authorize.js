// Authorizes a payment: node authorize.js ACCOUNT PAYMENT_ID AMOUNT. Run "npm run generate" first.
import { setTimeout } from "node:timers/promises";
import { Code, createClient } from "@connectrpc/connect";
import { createGrpcTransport } from "@connectrpc/connect-node";
import { Condition, KV, OperationType, Outcome } from "./generated/onelog/v1/kv_pb.js";

const attemptTimeoutMs = 5000;
const maxBackoffMs = 1000;
// The library reports a reset connection as Aborted, Canceled or Internal.
const transientCodes = new Set([
  Code.Unavailable, Code.Unknown, Code.DeadlineExceeded, Code.ResourceExhausted, Code.Aborted, Code.Canceled, Code.Internal,
]);
// With this header, a node of another cluster refuses the call.
const headers = process.env.ONELOG_CLUSTER_ID ? { "onelog-cluster-id": process.env.ONELOG_CLUSTER_ID } : {};

/** Returns the transaction that moves amount, a bigint, from the balance to the held funds. */
function buildAuthorization(account, paymentId, amount) {
  const encodeKey = (name) => Buffer.from(`{acct:${account}}/${name}`);
  return {
    idempotency: { key: Buffer.from(`authorize/${paymentId}`) },
    operations: [
      { type: OperationType.PUT, key: encodeKey(`payment/${paymentId}`), value: Buffer.from(`authorized ${amount}`), condition: Condition.ABSENT },
      { type: OperationType.INCREMENT, key: encodeKey("balance"), delta: -amount, min: 0n },
      { type: OperationType.INCREMENT, key: encodeKey("held"), delta: amount },
    ],
  };
}

/** Tries the nodes in turn for timeoutMs. The idempotency key of request makes every retry safe. */
async function sendTransaction(clients, request, timeoutMs) {
  const deadline = performance.now() + timeoutMs;
  for (let attemptIndex = 0; ; attemptIndex++) {
    try {
      return await clients[attemptIndex % clients.length].transact(request, { timeoutMs: attemptTimeoutMs, headers });
    } catch (error) {
      if (!transientCodes.has(error.code) || performance.now() >= deadline) {
        throw error;
      }
      await setTimeout(Math.min(50 * 2 ** attemptIndex, maxBackoffMs));
    }
  }
}

async function runCommand(commandArguments) {
  const [account, paymentId, amount] = commandArguments;
  if (commandArguments.length !== 3 || !/^[1-9][0-9]*$/.test(amount)) {
    throw new Error("usage: authorize.js ACCOUNT PAYMENT_ID AMOUNT, where AMOUNT is a positive integer");
  }
  const endpoints = (process.env.ONELOG_ENDPOINTS ?? "127.0.0.1:7401").split(",");
  const clients = endpoints.map((endpoint) => createClient(KV, createGrpcTransport({ baseUrl: `http://${endpoint}` })));
  const timeoutMs = 1000 * Number(process.env.TIMEOUT_SECONDS ?? "30");
  if (Number.isNaN(timeoutMs)) {
    throw new Error(`TIMEOUT_SECONDS "${process.env.TIMEOUT_SECONDS}" is not a number`);
  }
  const response = await sendTransaction(clients, buildAuthorization(account, paymentId, BigInt(amount)), timeoutMs);
  if (response.outcome === Outcome.CONDITION_FAILED) {
    throw new Error(response.failedIndex === 0 ? "declined: the payment already exists" : "declined: insufficient funds");
  }
  console.log(`approved: balance ${response.results[1].counter}`);
}

try {
  await runCommand(process.argv.slice(2));
} catch (error) {
  console.error(error.message);
  process.exitCode = 1;
}
