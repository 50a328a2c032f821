package com.dorellpay.onelog;

/** Tells a failed node from a delay that all connections share. See "Silence" in framed-protocol.md. The router's lock guards it. */
final class NetworkPath {
  private static final double PING_DELAY_MS = 150;
  private static final int ROUND_TRIP_FACTOR = 4;
  private static final int MAX_SLOWDOWN = 16;
  private static final int ROUND_TRIP_LIFETIME_MS = 10_000;
  private static final int UNPROVEN_INTERVAL_MS = 2500;
  private static final int MAX_UNPROVEN_MS = 10_000;
  private static final int RETRANSMISSION_MARGIN_MS = 600;

  /** When the latest message that has an answer was sent. */
  private long provenTime;
  private long roundTripMs;
  private double tickShare;
  private long silentTime;
  private long unprovenTime = -UNPROVEN_INTERVAL_MS;

  void addAnswer(long sendTime, long now, boolean wasPinged) {
    if (sendTime > provenTime) {
      roundTripMs = wasPinged ? now - sendTime : Math.min(getRoundTripMs(now), now - sendTime);
      provenTime = sendTime;
    }
  }

  private long getRoundTripMs(long now) {
    return now - provenTime < roundTripMs + ROUND_TRIP_LIFETIME_MS ? roundTripMs : 0;
  }

  /** Reports whether this tick counts as silence. */
  boolean takeTick(long now) {
    tickShare = tickShare % 1 + 1 / Math.min(Math.max(ROUND_TRIP_FACTOR * getRoundTripMs(now) / PING_DELAY_MS, 1), MAX_SLOWDOWN);
    return tickShare >= 1;
  }

  /** Reports whether a connection whose ping of pingTime is overdue may be closed. */
  boolean confirmFailure(long pingTime, long now) {
    if (now - pingTime >= MAX_UNPROVEN_MS) {
      return true;
    } else if (provenTime >= pingTime) {
      long outageMs = silentTime - pingTime;
      return outageMs < 0 || now - silentTime > Math.min(outageMs, UNPROVEN_INTERVAL_MS) + RETRANSMISSION_MARGIN_MS;
    }
    silentTime = now;
    if (now - unprovenTime < UNPROVEN_INTERVAL_MS) {
      return false;
    }
    unprovenTime = now;
    return true;
  }
}
