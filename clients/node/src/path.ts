/** What the connections of one client share: the network path of its machine. */

const [PING_DELAY_MS, ROUND_TRIP_FACTOR, MAX_SLOWDOWN, ROUND_TRIP_LIFETIME_MS] = [150, 4, 16, 10_000];
const [UNPROVEN_INTERVAL_MS, MAX_UNPROVEN_MS, RETRANSMISSION_MARGIN_MS] = [2500, 10_000, 600];

/** Tells a failed node from a delay that all connections share. See "Silence" in framed-protocol.md. */
export class Path {
  /** When the latest message that has an answer was sent. */
  #provenTime = 0;
  #roundTripMs = 0;
  #tickShare = 0;
  #silentTime = -Infinity;
  #unprovenTime = -Infinity;

  addAnswer(sendTime: number, now: number, wasPinged: boolean): void {
    if (sendTime > this.#provenTime) {
      this.#roundTripMs = wasPinged ? now - sendTime : Math.min(this.#getRoundTripMs(now), now - sendTime);
      this.#provenTime = sendTime;
    }
  }

  #getRoundTripMs(now: number): number {
    return now - this.#provenTime < this.#roundTripMs + ROUND_TRIP_LIFETIME_MS ? this.#roundTripMs : 0;
  }

  /** Reports whether this tick counts as silence. */
  takeTick(now: number): boolean {
    const slowdown = Math.min(Math.max((ROUND_TRIP_FACTOR * this.#getRoundTripMs(now)) / PING_DELAY_MS, 1), MAX_SLOWDOWN);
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
