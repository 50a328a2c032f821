/** Finds the routing of a cluster through its endpoints. */

import { setMaxListeners } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import type tls from "node:tls";

import { describeError, dialNode, PermanentError, readFrames, REQUEST_MAGIC } from "./framing.js";
import * as kv from "./generated/onelog/v1/kv.js";

/** The next endpoint is tried too if none has answered for this long. */
const HEDGE_DELAY_MS = 200;
const FETCH_TIMEOUT_MS = 10_000;
/** The codes of a failed handshake that a retry does not change. */
const REFUSAL_CODES = /^ERR_(SSL|TLS)_|CERT|SIGNATURE|EPROTO/;

export interface Target {
  endpoints: readonly string[];
  /** 0 accepts any cluster. */
  clusterId: bigint;
  secureContext: tls.SecureContext | undefined;
}

export function shuffleItems<Item>(items: readonly Item[]): Item[] {
  return items.map((item) => ({ item, rank: Math.random() })).sort((a, b) => a.rank - b.rank).map(({ item }) => item);
}

async function readRouting(address: string, target: Target, signal: AbortSignal): Promise<kv.Routing> {
  for await (const body of readFrames(dialNode(address, target.secureContext, REQUEST_MAGIC, 0n), FETCH_TIMEOUT_MS, signal)) {
    const { routing } = kv.ResponseBatch.decode(body);
    if (routing?.shards.length) {
      return routing;
    }
    break;
  }
  throw new Error("the node has not joined a cluster");
}

async function fetchRouting(address: string, target: Target, signal: AbortSignal): Promise<kv.Routing> {
  const routing = await readRouting(address, target, signal);
  if (target.clusterId !== 0n && routing.clusterId !== target.clusterId) {
    throw new PermanentError(`it belongs to the cluster ${routing.clusterId}, expected ${target.clusterId}`);
  } else if (routing.nodes.length === 1) {
    routing.nodes[0].clientAddress = address;
  } else if (routing.registeredAddress !== address) {
    const registered = await readRouting(routing.registeredAddress, target, signal);
    if (registered.processId !== routing.processId) {
      throw new Error(`it is a copy of the node at ${routing.registeredAddress}`);
    }
  }
  return routing;
}

/** Asks the endpoints in random order, and prefers a routing that is not tentative. */
export async function findRouting(target: Target, signal: AbortSignal): Promise<kv.Routing> {
  const finished = new AbortController();
  const fetchSignal = AbortSignal.any([signal, finished.signal]);
  setMaxListeners(0, fetchSignal);
  const [untried, pending, failures] = [shuffleItems(target.endpoints), new Set<Promise<void>>(), [] as string[]];
  let best: kv.Routing | undefined;
  let isPermanent = true;
  while ((untried.length > 0 || pending.size > 0) && (!best || best.tentative) && !signal.aborted) {
    const address = untried.pop();
    if (address !== undefined) {
      const fetch = fetchRouting(address, target, fetchSignal).then((routing) => {
        best = best && !best.tentative ? best : routing;
      }, (error: NodeJS.ErrnoException) => {
        failures.push(`${address}: ${describeError(error)}`);
        isPermanent &&= error instanceof PermanentError || REFUSAL_CODES.test(error.code ?? "");
      }).finally(() => pending.delete(fetch));
      pending.add(fetch);
    }
    const isSilent = await Promise.race([...pending, sleep(HEDGE_DELAY_MS, true, { ref: false })]);
    if (isSilent && best && untried.length === 0) {
      break;
    }
  }
  finished.abort();
  if (best) {
    return best;
  }
  throw new (isPermanent && !signal.aborted ? PermanentError : Error)(failures.join("; "));
}

/** Repeats findRouting until timeoutMs has passed, or no retry can help. */
export async function waitForRouting(target: Target, timeoutMs: number): Promise<kv.Routing> {
  const timeout = new AbortController();
  const timer = setTimeout(() => timeout.abort(), timeoutMs);
  let failure = "no endpoint has answered as the client address of a node";
  try {
    while (!timeout.signal.aborted) {
      try {
        return await findRouting(target, timeout.signal);
      } catch (error) {
        if (error instanceof PermanentError) {
          throw new Error(`connect to the cluster: ${error.message}`, { cause: error });
        } else if (!timeout.signal.aborted) {
          failure = describeError(error);
          await sleep((HEDGE_DELAY_MS * (1 + Math.random())) / 2);
        }
      }
    }
  } finally {
    clearTimeout(timer);
  }
  throw new Error(`connect to the cluster within ${timeoutMs} ms: ${failure}`);
}
