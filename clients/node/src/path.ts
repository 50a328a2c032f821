/** What the connections of one client share: the network path of its machine. */

const [PING_DELAY_MS, ROUND_TRIP_FACTOR, MAX_SLOWDOWN, ROUND_TRIP_LIFETIME_MS] = [150, 4, 16, 10_000];
const [UNPROVEN_INTERVAL_MS, MAX_UNPROVEN_MS, RETRANSMISSION_MARGIN_MS] = [2500, 10_000, 600];
const [LATE_DELAY_MS, ANSWER_DELAY_LIFETIME_MS, TAIL_INTERVAL_MS] = [120, 3000, 200];

/** The recent answers of one node. delayMs is their highest delay, and lateTime that of the last late one to a ping. */
class Answers {
  receiveTime = -Infinity;
  lateTime = -Infinity;
  delayMs = 0;
  delayTime = -Infinity;
}

/** Tells a failed node from a delay that all connections share. See "Silence" in framed-protocol.md. */
export class Path {
  /** When the latest message that has an answer was sent. */
  #provenTime = 0;
  #roundTripMs = 0;
  #tickShare = 0;
  #silentTime = -Infinity;
  #unprovenTime = -Infinity;
  readonly #answers = new Map<number, Answers>();
  #tailDelayMs = 0;
  #tailTime = 0;

  /** sendTime is 0 if the answered message is unknown, and pingTime without an unanswered ping. */
  addAnswer(nodeId: number, sendTime: number, pingTime: number, now: number): void {
    const answers = this.#answers.get(nodeId) ?? new Answers();
    this.#answers.set(nodeId, answers);
    answers.receiveTime = now;
    if (pingTime > 0 && now - pingTime >= LATE_DELAY_MS) {
      answers.lateTime = now;
    }
    if (sendTime > 0 && (now - sendTime > answers.delayMs || now - answers.delayTime >= ANSWER_DELAY_LIFETIME_MS / 2)) {
      [answers.delayMs, answers.delayTime] = [now - sendTime, now];
    }
    if (sendTime > this.#provenTime) {
      this.#roundTripMs = pingTime > 0 ? now - sendTime : Math.min(this.#getRoundTripMs(now), now - sendTime);
      this.#provenTime = sendTime;
    }
  }

  #getRoundTripMs(now: number): number {
    return now - this.#provenTime < this.#roundTripMs + ROUND_TRIP_LIFETIME_MS ? this.#roundTripMs : 0;
  }

  /** A full queue drops packets, so #roundTripMs measures only the connection that has lost none. */
  #computeTailDelayMs(now: number): number {
    const recent = [...this.#answers.values()].filter(({ receiveTime }) => now - receiveTime < ROUND_TRIP_LIFETIME_MS);
    const late = recent.filter(({ lateTime }) => now - lateTime < ROUND_TRIP_LIFETIME_MS);
    const delays = late.filter(({ delayTime }) => now - delayTime < ANSWER_DELAY_LIFETIME_MS).map(({ delayMs }) => delayMs);
    return 2 * late.length > recent.length ? (delays.sort((a, b) => a - b).at(-2) ?? 0) : 0;
  }

  /** Reports whether this tick counts as silence. */
  takeTick(now: number): boolean {
    if (now - this.#tailTime >= TAIL_INTERVAL_MS) {
      [this.#tailDelayMs, this.#tailTime] = [this.#computeTailDelayMs(now), now];
    }
    const roundTripMs = Math.max(this.#getRoundTripMs(now), this.#tailDelayMs);
    const slowdown = Math.min(Math.max((ROUND_TRIP_FACTOR * roundTripMs) / PING_DELAY_MS, 1), MAX_SLOWDOWN);
    this.#tickShare = (this.#tickShare % 1) + 1 / slowdown;
    return this.#tickShare >= 1;
  }

  /** Reports whether a connection whose ping of pingTime is overdue may be closed. */
  confirmFailure(pingTime: number, now: number): boolean {
    if (now - pingTime >= MAX_UNPROVEN_MS) {
      return true;
    } else if (this.#provenTime >= pingTime) {
      const outageMs = this.#silentTime - pingTime;
      return outageMs < 0 || now - this.#silentTime > Math.min(outageMs, UNPROVEN_INTERVAL_MS) + RETRANSMISSION_MARGIN_MS;
    }
    this.#silentTime = now;
    if (now - this.#unprovenTime < UNPROVEN_INTERVAL_MS) {
      return false;
    }
    this.#unprovenTime = now;
    return true;
  }
}
