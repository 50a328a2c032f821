/** Tests what the driver of test/conformance cannot express. That package runs it against a cluster. */

import assert from "node:assert/strict";
import { once } from "node:events";
import { createRequire } from "node:module";
import net from "node:net";
import { test, type TestContext } from "node:test";

import { Client, NotAppliedError, Operation } from "@dorellpay/onelog";

async function importInternalModule<Module>(path: string): Promise<Module> {
  return await import(new URL(path, import.meta.resolve("@dorellpay/onelog")).href) as Module;
}

const { Path } = await importInternalModule<typeof import("../dist/path.js")>("path.js");
const { Router } = await importInternalModule<typeof import("../dist/router.js")>("router.js");
const { OperationType, RefusalReason, Request, Routing } =
  await importInternalModule<typeof import("../dist/generated/onelog/v1/kv.js")>("generated/onelog/v1/kv.js");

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

await test("ticks visit few calls of a leaderless shard", async (context) => {
  const server = net.createServer((socket) => socket.destroy()).listen(0, "127.0.0.1");
  context.after(() => server.close());
  await once(server, "listening");
  const nodes = [{ id: 1, clientAddress: `127.0.0.1:${(server.address() as net.AddressInfo).port}` }];
  const router = new Router({ endpoints: [], clusterId: 1n, secureContext: undefined }, Routing.create({ nodes, shards: [{ nodeIds: [1] }] }), () => 0n);
  context.after(() => router.close());
  const [callCount, request] = [5000, Request.create({ operations: [{ type: OperationType.GET }] })];
  while ((await router.executeRequest(request, 100, undefined)).error?.reason !== RefusalReason.CONNECTION_FAILED);
  for (let index = 0; index < callCount; index++) {
    void router.executeRequest(request, 600_000, undefined);
  }
  // Each attempt reads this size once.
  let attemptCount = 0;
  Object.defineProperty(router.startingFeeds, "size", { get: () => (attemptCount++, 0) });
  await router.executeRequest(request, 100, undefined);
  assert.ok(attemptCount < callCount, `attemptCount is ${attemptCount}`);
});

await test("only a late majority slows the count of silence", () => {
  for (const [lateCount, expectedTickCount] of [[2, 32], [3, 2]]) {
    const path = new Path();
    for (let nodeId = 0; nodeId < 5; nodeId++) {
      const sendTime = nodeId < lateCount ? 1000 : 2000;
      path.addAnswer(nodeId, sendTime, sendTime, 2000);
    }
    assert.equal(Array.from({ length: 32 }).filter(() => path.takeTick(2000)).length, expectedTickCount);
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

await test("an operation keeps the value that its buffer had", async (context) => {
  const [client, value] = [await connectClient(context), Buffer.from("first")];
  const operations = [Operation.put(context.name, value), Operation.check(context.name, { ifValue: value }), Operation.get(context.name)];
  value.fill("x");
  assert.equal((await client.transact(operations))[2].value.toString(), "first");
});

await test("arguments that a method does not use are refused", async (context) => {
  const [client, key] = [await connectClient(context), context.name];
  const refund = Operation.increment(key, 25);
  const calls: [object, string, ...unknown[]][] = [
    [client, "put", key, "", { ttlMs: 1000, onExpiry: refund }], [client, "put", key, "", { ttlMs: 1000, onExpiry: [[refund]] }],
    [client, "put", key, "", { ttlMs: new Date() }], [client, "put", key, "", { ttlMs: "1000" }], [client, "put", key, "", { ifAbsent: "false" }],
    [client, "put", key, "", {}, { idempotencyKey: "a" }], [client, "put", key, "", new Map()], [client, "put", key, "", null],
    [client, "increment", key, 1, { idempotency_key: "a" }], [client, "increment", key, 1, { onExpiry: [refund] }], [client, "increment", key, 1, 0n],
    [client, "append", key, "", { onExpiry: [refund] }], [client, "delete", key, { min: 0 }], [client, "erase", key, { ifVersion: 1 }],
    [client, "transact", [refund], "payment/2"], [client, "transact", [refund], { min: 0 }], [client, "transact", refund], [client, "transact", [{ key }]],
    [client, "get", key, { idempotencyKey: "a" }], [client, "resolve", key, "a", { idempotencyKey: "b" }],
    [client, "readChanges", "prefix"], [client, "readChanges", { from_snapshot: true }], [client, "readChanges", { cursor: 0 }],
    [Operation, "increment", key, -500n, 0n], [Operation, "increment", key, 1, { idempotencyKey: "a" }], [Operation, "get", key, { ifVersion: 1 }],
    [Client, "connect", { endpoints: process.env.ONELOG_ENDPOINTS, ssl: {} }],
  ];
  for (const [index, [receiver, name, ...values]] of calls.entries()) {
    const method = Reflect.get(receiver, name) as () => unknown;
    await assert.rejects(Promise.resolve().then(() => Reflect.apply(method, receiver, values) as unknown), TypeError, `call ${index} of ${name}`);
  }
  await assert.rejects(client.scan("{a}", { start_after: "a" } as never).next(), TypeError);
  assert.equal(await client.get(key), undefined);
});

await test("a feed has a write that precedes its first batch", async (context) => {
  const [client, prefix] = [await connectClient(context), "{node feed}"];
  await client.get("connected");
  for (const isAwaited of [false, true]) {
    const batches = isAwaited ? await client.readChanges({ prefix }) : client.readChanges({ prefix });
    const firstBatch = batches.next();
    await client.put(prefix + "first", "");
    await firstBatch;
    await client.put(prefix + "second", "");
    for await (const { changeSets } of batches) {
      if (changeSets.length > 0) {
        assert.equal(changeSets[0].changes[0].key, prefix + "first");
        break;
      }
    }
    await assert.rejects(batches.next(), { reason: "client_closed" });
  }
});

await test("a feed repeats its error instead of ending", async (context) => {
  const batches = (await connectClient(context)).readChanges({ cursor: "damaged" });
  await assert.rejects(batches.next(), { code: "invalid" });
  await assert.rejects(batches.next(), { code: "invalid" });
});

await test("CommonJS can load the package", () => {
  assert.equal((createRequire(import.meta.url)("@dorellpay/onelog") as { Client: unknown }).Client, Client);
});
