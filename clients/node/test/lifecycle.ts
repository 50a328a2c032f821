/** Tests what the driver of test/conformance cannot express. That package runs it against a cluster. */

import assert from "node:assert/strict";
import { createRequire } from "node:module";
import { test, type TestContext } from "node:test";

import { Client, NotAppliedError } from "@dorellpay/onelog";

async function connectClient(context: TestContext): Promise<Client> {
  const client = await Client.connect({ endpoints: process.env.ONELOG_ENDPOINTS!, timeoutMs: 600_000 });
  context.after(() => client.close());
  return client;
}

await test("an aborted write is not sent", async (context) => {
  const [client, controller] = [await connectClient(context), new AbortController()];
  const aborted = client.increment(context.name, 1, { signal: controller.signal });
  controller.abort();
  await assert.rejects(aborted, NotAppliedError);
  await assert.rejects(client.increment(context.name, 1, { signal: controller.signal }), NotAppliedError);
  assert.equal((await client.increment(context.name, 10)).counter, 10n);
});

await test("close ends unanswered and later calls", async (context) => {
  const client = await connectClient(context);
  const unanswered = client.put(context.name, "");
  client.close();
  for (const call of [unanswered, client.get(context.name), client.readChanges().next()]) {
    await assert.rejects(call, { name: "NotAppliedError", reason: "client_closed" });
  }
});

await test("a write keeps the value that its buffer had at the call", async (context) => {
  const [client, value] = [await connectClient(context), Buffer.from("first")];
  const write = client.put(context.name, value);
  value.fill("x");
  await write;
  assert.equal((await client.get(context.name))?.value.toString(), "first");
});

await test("invalid arguments are refused", async (context) => {
  const client = await connectClient(context);
  for (const delta of [2 ** 53, 1.5, NaN, 2n ** 63n, "1" as never]) {
    await assert.rejects(client.increment("a", delta), /delta/);
  }
  await assert.rejects(client.increment("a", 1, { min: null as never }), /min/);
  await assert.rejects(client.increment("a", 1, { idempotencyKey: null as never }), /idempotency/);
  await assert.rejects(client.put("\ud800", ""), /key/);
  await assert.rejects(client.put("a", "", { ttlMs: 0 }), /ttlMs/);
  await assert.rejects(client.put("a", "", { ifAbsent: true, ifVersion: 0 }), /at most one/);
  await assert.rejects(client.get("a", { timeoutMs: 0 }), /timeoutMs/);
  await assert.rejects(Client.connect({ endpoints: "http://127.0.0.1:7401" }), /HOST:PORT/);
});

await test("CommonJS can load the package", () => {
  assert.equal((createRequire(import.meta.url)("@dorellpay/onelog") as { Client: unknown }).Client, Client);
});
