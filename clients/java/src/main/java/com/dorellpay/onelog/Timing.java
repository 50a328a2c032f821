package com.dorellpay.onelog;

import java.util.concurrent.ThreadLocalRandom;

/** The monotonic clock, backoffs and threads. */
final class Timing {
  private static final long ORIGIN_NANOS = System.nanoTime();

  private Timing() {}

  /** Returns positive milliseconds. */
  static long getNow() {
    return (System.nanoTime() - ORIGIN_NANOS) / 1_000_000 + 1;
  }

  static long getBackoff(int failureCount, long minMs, long maxMs) {
    long delayMs = Math.min(minMs << Math.min(failureCount, 10), maxMs);
    return ThreadLocalRandom.current().nextLong(delayMs / 2, delayMs + 1);
  }

  static void startThread(String role, Runnable task) {
    Thread thread = new Thread(task, "onelog-" + role);
    thread.setDaemon(true);
    thread.start();
  }
}
