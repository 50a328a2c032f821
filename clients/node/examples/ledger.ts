/**
 * A small ledger: a transfer, a hold with a capture, a statement, and an unknown outcome.
 *
 * Usage: ledger.js [CUSTOMER SHOP]. Each write has an idempotency key, so a second run moves no money.
 */

import { setTimeout as sleep } from "node:timers/promises";

import { Client, ConditionFailedError, NotAppliedError, Operation, type StoredRecord, UnknownOutcomeError } from "@dorellpay/onelog";

const client = await Client.connect({ endpoints: process.env.ONELOG_ENDPOINTS ?? "127.0.0.1:7401" });

/** Repeats a transaction until it is applied or declined. An unknown outcome is no failure. */
async function commitStep(idempotencyKey: string, operations: Operation[]): Promise<StoredRecord[]> {
  for (let attempt = 0; attempt < 10; attempt++) {
    try {
      return await client.transact(operations, { idempotencyKey, timeoutMs: 10_000 });
    } catch (error) {
      if (error instanceof UnknownOutcomeError) {
        console.log(`${idempotencyKey}: outcome unknown, repeating`);
      } else if (!(error instanceof NotAppliedError && ["overloaded", "unavailable", "timeout"].includes(error.code))) {
        throw error;
      }
    }
    await sleep(50 * 2 ** attempt);
  }
  throw new Error(`${idempotencyKey} is still pending: repeat or resolve it later`);
}

/** Changes a balance, which a debit may not make negative, and adds a line to the statement. */
function postEntry(account: string, amount: bigint, text: string): Operation[] {
  const min = amount < 0n ? 0n : undefined;
  return [Operation.increment(`${account}/balance`, amount, { min }), Operation.append(`${account}/entries/`, `${amount} ${text}`)];
}

async function transferMoney(id: string, source: string, destination: string, amount: bigint): Promise<void> {
  try {
    const [debit] = await commitStep(id, [...postEntry(source, -amount, id), ...postEntry(destination, amount, id)]);
    console.log(`${id}: balance ${debit.counter}`);
  } catch (error) {
    if (!(error instanceof ConditionFailedError)) {
      throw error;
    }
    console.log(`${id}: declined`);
  }
}

const [customer, shop] = (process.argv.length > 2 ? process.argv.slice(2) : ["alice", "shop"]).map((name) => `{acct:${name}}`);
await commitStep("deposit-1", postEntry(customer, 100n, "deposit-1"));
await transferMoney("transfer-1", customer, shop, 30n);
await transferMoney("transfer-2", customer, shop, 500n);

// The hold of 25 refunds itself after 7 days, unless the capture of 20 replaces it first.
const hold = `${customer}/hold/1`;
await commitStep("hold-1", [
  ...postEntry(customer, -25n, "hold-1"),
  Operation.put(hold, "held", { ifAbsent: true, ttlMs: 7 * 86_400_000, onExpiry: postEntry(customer, 25n, "refund-1") }),
]);
const [balance] = await commitStep("capture-1", [
  ...postEntry(customer, 5n, "capture-1"), ...postEntry(shop, 20n, "capture-1"), Operation.put(hold, "captured", { ifValue: "held" }),
]);
console.log(`capture-1: balance ${balance.counter}`);

for await (const entry of client.scan(`${customer}/entries/`, { reverse: true, limit: 3 })) {
  console.log(entry.value.toString());
}
client.close();
