package com.dorellpay.onelog;

/** Bounds the unfinished calls that were started for a connection. A count of 0 is no bound. The router's lock guards it. */
final class Credits {
  long count;
  int callCount;
  private long resumeTime;

  void adoptLimit(int unsignedCount, int pauseMs, long now) {
    count = Integer.toUnsignedLong(unsignedCount);
    resumeTime = now + pauseMs;
  }

  boolean isExhausted(long now) {
    return count > 0 && (callCount >= count || now < resumeTime);
  }
}
