/** The program of BenchmarkIncrements in test/conformance. */

import { randomUUID } from "node:crypto";
import http from "node:http";

import { Client } from "@dorellpay/onelog";

const [prefix, concurrency, httpAddress] = process.argv.slice(3);
const client = await Client.connect({ endpoints: process.env.ONELOG_ENDPOINTS! });
const [startTime, seconds, agent] = [performance.now() + 2000, 3, new http.Agent({ keepAlive: true })];
const latencies: number[] = [];
let callCount = 0;

function incrementOverHttp(key: string, identity: string): Promise<void> {
  return new Promise((resolve, reject) => {
    const options = { method: "POST", agent, headers: { "Idempotency-Key": identity } };
    http.request(`http://${httpAddress}/v1/increment/${key}`, options, (reply) => reply.on("end", resolve).resume())
      .on("error", reject).end('{"delta": 1}');
  });
}

await Promise.all(Array.from({ length: Number(concurrency) }, async () => {
  for (let callTime = performance.now(); callTime < startTime + seconds * 1000; callTime = performance.now()) {
    const [key, idempotencyKey] = [prefix + Math.floor(Math.random() * 1000), randomUUID()];
    await (httpAddress ? incrementOverHttp(key, idempotencyKey) : client.increment(key, 1, { idempotencyKey }));
    callCount++;
    if (callTime >= startTime) {
      latencies.push(performance.now() - callTime);
    }
  }
}));
console.log(callCount, latencies.length / seconds, latencies.sort((a, b) => a - b)[latencies.length >> 1]);
agent.destroy();
client.close();
