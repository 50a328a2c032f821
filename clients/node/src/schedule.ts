/** Calls by the time at which they are due. */

import type { Call } from "./call.js";

const BUCKET_WIDTH_MS = 10;

/**
 * A timer wheel: no operation visits the calls that are due in a later tick.
 *
 * Invariant: no bucket is empty, and none has an index below #firstIndex.
 */
export class Schedule {
  readonly #buckets = new Map<number, Map<Call, number>>();
  readonly #indexes = new Map<Call, number>();
  #firstIndex = 0;

  countCalls(): number {
    return this.#indexes.size;
  }

  listCalls(): Call[] {
    return [...this.#indexes.keys()];
  }

  /** call must not be in the schedule. */
  addCall(call: Call, dueTime: number): void {
    const index = Math.max(Math.floor(dueTime / BUCKET_WIDTH_MS), this.#firstIndex);
    this.#indexes.set(call, index);
    this.#buckets.set(index, (this.#buckets.get(index) ?? new Map<Call, number>()).set(call, dueTime));
  }

  removeCall(call: Call): void {
    const index = this.#indexes.get(call) ?? -1;
    const bucket = this.#buckets.get(index);
    this.#indexes.delete(call);
    if (bucket?.delete(call) && bucket.size === 0) {
      this.#buckets.delete(index);
    }
  }

  /** The caller must remove all of them. */
  listDueCalls(now: number): Call[] {
    const [first, last] = [this.#firstIndex, Math.floor(now / BUCKET_WIDTH_MS)];
    this.#firstIndex = last;
    const indexes = last - first < this.#buckets.size
      ? Array.from({ length: last - first + 1 }, (_, offset) => first + offset)
      : [...this.#buckets.keys()].filter((index) => index <= last).sort((a, b) => a - b);
    return indexes.flatMap((index) => [...(this.#buckets.get(index) ?? [])]).filter(([, dueTime]) => now >= dueTime).map(([call]) => call);
  }
}
