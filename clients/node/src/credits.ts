/** The limits that an overloaded node sets for one connection. */

/** Bounds the unfinished calls that were started for a connection. A count of 0 is no bound. */
export class Credits {
  count = 0;
  callCount = 0;
  #resumeTime = 0;

  adoptLimit(count: number, pauseMs: number, now: number): void {
    [this.count, this.#resumeTime] = [count, pauseMs > 0 ? now + pauseMs : 0];
  }

  isExhausted(now: number): boolean {
    return this.count > 0 && (this.callCount >= this.count || now < this.#resumeTime);
  }
}
