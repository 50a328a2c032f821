/** One connection to a node. */

import type net from "node:net";

import { BinaryWriter, WireType } from "@bufbuild/protobuf/wire";

import type { Call } from "./call.js";
import { Credits } from "./credits.js";
import type { Target } from "./discovery.js";
import { describeError, dialNode, encodeFrame, FINAL_FLAG, FinalFrame, FrameSplitter, REQUEST_MAGIC } from "./framing.js";
import * as kv from "./generated/onelog/v1/kv.js";
import type { Path } from "./path.js";

/** Silence is counted in ticks of the router, so that a pause of this process does not count. */
export const TICK_INTERVAL_MS = 10;
const [SUSPECT_TICKS, PING_TICKS, SILENCE_TICKS] = [12, 15, 100];
/** With 128 operations in each request, a batch then stays within the node's limits. */
const [MAX_BATCH_COUNT, MAX_BATCH_SIZE] = [512, 1 << 20];
const CREDIT_LIFETIME_MS = 1000;
const CLOCK_STEP_MS = 24 * 3600_000;
const REQUESTS_FIELD = 1;
export const CERTIFICATE_ALERT = /alert.*(certificate|unknown.ca)/i;

export function getBackoff(failureCount: number, minMs: number, maxMs: number): number {
  return (Math.min(minMs * 2 ** failureCount, maxMs) * (1 + Math.random())) / 2;
}

/** A member of the cluster. After a failed connection, it is not dialed before redialTime. */
export class Node {
  connection: Connection | undefined;
  failureCount = 0;
  redialTime = -Infinity;
  /** Empty unless the node has refused the client's certificate since its last answer. */
  certificateAlert = "";

  constructor(readonly id: number, readonly address: string) {}

  isUsable(now: number): boolean {
    return this.connection ? this.connection.silentTicks < SUSPECT_TICKS : now >= this.redialTime;
  }
}

export interface Listener {
  readonly path: Path;
  /** Reports whether any key of call is in slot. */
  hasSlot(call: Call, slots: readonly number[]): boolean;
  /** Takes the responses out of connection.sent. */
  handleBatch(connection: Connection, batch: kv.ResponseBatch): void;
  /** Takes calls that the connection has given up. */
  handleLoss(connection: Connection, calls: Call[], message: string): void;
}

/** Batches the attempts for one node. An attempt moves from queued to sent, and leaves with its response. */
export class Connection {
  readonly queued = new Map<number, Call>();
  readonly sent = new Map<number, Call>();
  /** Set by the answer to the first ping. */
  isReady = false;
  /** Set while the node owes an answer. */
  isAwaiting = true;
  isClosed = false;
  silentTicks = 0;
  readonly #listener: Listener;
  readonly #socket: net.Socket;
  readonly #splitter = new FrameSplitter();
  #isConnected = false;
  #isFlushScheduled = false;
  readonly #credits = new Credits();
  readonly #hotCredits = new Credits();
  #shedCounts = { read: 0, write: 0, hot: 0 };
  #hotSlots: readonly number[] = [];
  #receiveTime = 0;
  #clockOffsetMs = 0;
  /** 0 unless a ping is unanswered. */
  #pingTime = 0;

  constructor(listener: Listener, readonly node: Node, target: Target) {
    this.#listener = listener;
    this.#socket = dialNode(node.address, target.secureContext, REQUEST_MAGIC, target.clusterId, () => {
      [this.#isConnected, this.silentTicks, this.#pingTime] = [true, 0, performance.now()];
      this.sendBatch({ subscribeToLeaders: true });
    });
    this.#socket.on("data", (chunk) => this.#handleChunk(chunk)).on("drain", () => this.#scheduleFlush());
    this.#socket.on("error", (error) => this.close(describeError(error))).on("end", () => this.close("the node has closed the connection"));
  }

  /** Reports whether a new call has no credit, and counts it. Otherwise it takes one until it finishes or retries. */
  shedCall(call: Call): boolean {
    const kind = call.kind === "write" && this.#hotCredits.count > 0 && this.#listener.hasSlot(call, this.#hotSlots) ? "hot" : call.kind;
    const credits = kind === "hot" ? this.#hotCredits : this.#credits;
    if (credits.isExhausted(call.startTime) && (this.sent.size > 0 || call.startTime - this.#receiveTime <= CREDIT_LIFETIME_MS)) {
      this.#shedCounts[kind]++;
      return true;
    }
    call.credits = credits;
    credits.callCount++;
    return false;
  }

  isShedding(): boolean {
    return this.#credits.count > 0;
  }

  stepClock(): void {
    this.#clockOffsetMs += CLOCK_STEP_MS;
  }

  addCall(call: Call): void {
    call.connection = this;
    this.queued.set(call.requestId, call);
    this.#scheduleFlush();
  }

  /** Abandons the call's attempt. A later response to it is ignored. */
  removeCall(call: Call): void {
    call.connection = undefined;
    this.queued.delete(call.requestId);
    if (this.sent.delete(call.requestId) && call.kind === "write") {
      call.isUnknown = true;
    }
  }

  listCalls(): Call[] {
    return [...this.sent.values(), ...this.queued.values()];
  }

  #scheduleFlush(): void {
    if (this.#isFlushScheduled || !this.isReady || this.queued.size === 0) {
      return;
    }
    this.#isFlushScheduled = true;
    setImmediate(() => this.#flush());
  }

  #flush(): void {
    const now = performance.now();
    this.#isFlushScheduled = false;
    while (this.queued.size > 0 && !this.#socket.writableNeedDrain) {
      const writer = new BinaryWriter();
      let [count, size] = [0, 0];
      for (const call of this.queued.values()) {
        this.queued.delete(call.requestId);
        this.sent.set(call.requestId, call);
        call.sendTime = now;
        const fields = call.attemptFields;
        fields.id = BigInt(call.requestId);
        fields.timeoutMs = Math.max(Math.ceil(call.deadline - now), 1);
        fields.callAgeMs = call.hasKey ? Math.min(Math.floor(call.getAge(now)), 2 ** 32 - 1) : 0;
        kv.Request.encode(fields, writer.tag(REQUESTS_FIELD, WireType.LengthDelimited).fork().raw(call.encoded)).join();
        size += call.encoded.length;
        if (++count === MAX_BATCH_COUNT || size >= MAX_BATCH_SIZE) {
          break;
        }
      }
      this.sendBatch({ disableForwarding: true }, writer, now);
    }
  }

  /** requests has the batch's encoded requests. */
  sendBatch(fields: Partial<kv.RequestBatch>, requests = new BinaryWriter(), now = performance.now()): void {
    const batch = kv.RequestBatch.create(fields);
    batch.sentAtMs = BigInt(Math.floor(now) + 1 + this.#clockOffsetMs);
    ({ read: batch.shedReadCount, write: batch.shedWriteCount, hot: batch.shedHotCount } = this.#shedCounts);
    [this.#shedCounts, this.isAwaiting] = [{ read: 0, write: 0, hot: 0 }, true];
    this.#socket.write(encodeFrame(kv.RequestBatch.encode(batch, requests).finish()));
  }

  sendPing(): void {
    if (this.isReady && this.#pingTime === 0) {
      this.#pingTime = performance.now();
      this.sendBatch({});
    }
  }

  #handleChunk(chunk: Buffer): void {
    try {
      for (const body of this.#splitter.addChunk(chunk)) {
        if (!this.isClosed) {
          this.#handleBatch(kv.ResponseBatch.decode(body));
        }
      }
      if (this.#splitter.hasIncompleteFrame()) {
        this.silentTicks = 0;
      }
    } catch (error) {
      if (error instanceof FinalFrame) {
        // The node has executed none of the unanswered requests.
        this.sent.forEach((call, requestId) => this.queued.set(requestId, call));
        this.sent.clear();
      }
      this.close(describeError(error));
    }
  }

  #handleBatch(batch: kv.ResponseBatch): void {
    if (batch.nodeId !== 0 && batch.nodeId !== this.node.id) {
      throw new Error(`it belongs to node ${batch.nodeId}, expected node ${this.node.id}`);
    }
    this.#receiveTime = performance.now();
    this.#credits.adoptLimit(batch.creditCount, batch.pauseMs, this.#receiveTime);
    this.#hotCredits.adoptLimit(batch.hotCreditCount, batch.hotPauseMs, this.#receiveTime);
    this.#hotSlots = [batch.hotSlot, ...batch.otherHotSlots];
    if (this.node.connection === this && batch.draining) {
      this.#socket.write(encodeFrame(new Uint8Array(), FINAL_FLAG));
      this.#detach([...this.queued.values()], "the node is stopping");
    } else if (this.node.connection === this && !this.isReady) {
      [this.isReady, this.node.failureCount, this.node.certificateAlert] = [true, 0, ""];
      this.#scheduleFlush();
    }
    // A push is no answer, because it also arrives while TCP holds back the other direction.
    const isAnswer = batch.responses.length > 0 || batch.leaders.length === 0 || batch.nodeId !== 0 || batch.routing !== undefined;
    if (isAnswer) {
      const response = batch.responses.at(-1);
      const sendTime = response ? (this.sent.get(Number(response.id))?.sendTime ?? 0) : this.#pingTime;
      this.#listener.path.addAnswer(this.node.id, sendTime, this.#pingTime, this.#receiveTime);
      [this.silentTicks, this.#pingTime] = [0, 0];
    } else if (this.#pingTime > 0 && this.isReady) {
      this.sendBatch({});
    }
    this.#listener.handleBatch(this, batch);
    if (isAnswer) {
      this.isAwaiting = this.sent.size > 0 || !this.isReady;
    }
  }

  /** Counts one tick, and reports whether the node has left a ping unanswered. */
  checkSilence(now: number): boolean {
    this.silentTicks += Number(this.isAwaiting);
    // The timeout of a handshake doubles after each failure.
    if (this.silentTicks >= SILENCE_TICKS << (this.#isConnected ? 0 : Math.min(this.node.failureCount, 3))) {
      if (!this.isReady || this.#listener.path.confirmFailure(this.#pingTime, now)) {
        this.close("the node does not answer");
      }
      this.silentTicks = SILENCE_TICKS / 2;
    } else if (this.silentTicks === PING_TICKS) {
      this.sendPing();
    }
    return this.silentTicks > PING_TICKS && this.silentTicks % PING_TICKS === 2;
  }

  close(message: string): void {
    if (!this.isClosed) {
      this.isClosed = true;
      if (CERTIFICATE_ALERT.test(message)) {
        this.node.certificateAlert = message;
      }
      this.#socket.destroy();
      this.#detach(this.listCalls(), message);
    }
  }

  /** Takes no further calls, and returns calls to the listener. */
  #detach(calls: Call[], message: string): void {
    this.isReady = false;
    if (this.node.connection === this) {
      this.node.connection = undefined;
      this.node.redialTime = performance.now() + getBackoff(this.node.failureCount++, 100, 800);
    }
    calls.forEach((call) => this.removeCall(call));
    this.#listener.handleLoss(this, calls, `${this.node.address}: ${message}`);
  }
}
