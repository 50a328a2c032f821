package com.dorellpay.onelog;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Tells a failed node from a delay that all connections share. See "Silence" in framed-protocol.md. The router's lock guards it. */
final class NetworkPath {
  private static final double PING_DELAY_MS = 150;
  private static final int ROUND_TRIP_FACTOR = 4;
  private static final int MAX_SLOWDOWN = 16;
  private static final int ROUND_TRIP_LIFETIME_MS = 10_000;
  private static final int UNPROVEN_INTERVAL_MS = 2500;
  private static final int MAX_UNPROVEN_MS = 10_000;
  private static final int RETRANSMISSION_MARGIN_MS = 600;
  private static final int LATE_DELAY_MS = 120;
  private static final int ANSWER_DELAY_LIFETIME_MS = 3000;
  private static final int TAIL_INTERVAL_MS = 200;

  /** The recent answers of one node. delayMs is their highest delay, and lateTime that of the last late one to a ping. */
  private static final class Answers {
    long receiveTime;
    long lateTime = -ROUND_TRIP_LIFETIME_MS;
    long delayMs;
    long delayTime = -ANSWER_DELAY_LIFETIME_MS;
  }

  /** When the latest message that has an answer was sent. */
  private long provenTime;
  private long roundTripMs;
  private double tickShare;
  private long silentTime;
  private long unprovenTime = -UNPROVEN_INTERVAL_MS;
  private final Map<Integer, Answers> answersByNode = new HashMap<>();
  private long tailDelayMs;
  private long tailTime;

  /** sendTime is 0 if the answered message is unknown, and pingTime without an unanswered ping. */
  void addAnswer(int nodeId, long sendTime, long pingTime, long now) {
    Answers answers = answersByNode.computeIfAbsent(nodeId, key -> new Answers());
    answers.receiveTime = now;
    if (pingTime != 0 && now - pingTime >= LATE_DELAY_MS) {
      answers.lateTime = now;
    }
    if (sendTime != 0 && (now - sendTime > answers.delayMs || now - answers.delayTime >= ANSWER_DELAY_LIFETIME_MS / 2)) {
      answers.delayMs = now - sendTime;
      answers.delayTime = now;
    }
    if (sendTime > provenTime) {
      roundTripMs = pingTime != 0 ? now - sendTime : Math.min(getRoundTripMs(now), now - sendTime);
      provenTime = sendTime;
    }
  }

  private long getRoundTripMs(long now) {
    return now - provenTime < roundTripMs + ROUND_TRIP_LIFETIME_MS ? roundTripMs : 0;
  }

  /** A full queue drops packets, so roundTripMs measures only the connection that has lost none. */
  private long computeTailDelayMs(long now) {
    List<Answers> recent = answersByNode.values().stream().filter(answers -> now - answers.receiveTime < ROUND_TRIP_LIFETIME_MS).toList();
    List<Answers> late = recent.stream().filter(answers -> now - answers.lateTime < ROUND_TRIP_LIFETIME_MS).toList();
    long[] delays = late.stream().filter(answers -> now - answers.delayTime < ANSWER_DELAY_LIFETIME_MS)
        .mapToLong(answers -> answers.delayMs).sorted().toArray();
    return delays.length >= 2 && 2 * late.size() > recent.size() ? delays[delays.length - 2] : 0;
  }

  /** Reports whether this tick counts as silence. */
  boolean takeTick(long now) {
    if (now - tailTime >= TAIL_INTERVAL_MS) {
      tailDelayMs = computeTailDelayMs(now);
      tailTime = now;
    }
    long delayMs = Math.max(getRoundTripMs(now), tailDelayMs);
    tickShare = tickShare % 1 + 1 / Math.min(Math.max(ROUND_TRIP_FACTOR * delayMs / PING_DELAY_MS, 1), MAX_SLOWDOWN);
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
