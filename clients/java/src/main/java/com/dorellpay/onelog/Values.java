package com.dorellpay.onelog;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;

/** Converts between Java's types and those of the messages. */
final class Values {
  private Values() {}

  /** Refuses a lone surrogate, with which different strings would have the same bytes. */
  static ByteString encodeText(String name, String text) {
    ByteString bytes = ByteString.copyFromUtf8(Objects.requireNonNull(text, name));
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index)) && !Character.isSupplementaryCodePoint(text.codePointAt(index++))) {
        throw new IllegalArgumentException(name + " has a lone surrogate");
      }
    }
    return bytes;
  }

  /** Returns duration in milliseconds, rounded up. */
  static long convertDuration(String name, Duration duration) {
    if (duration.isNegative() || duration.isZero()) {
      throw new IllegalArgumentException(name + " is " + duration + ", expected a positive duration");
    }
    return duration.plusNanos(999_999).toMillis();
  }

  static long convertTimeout(Duration timeout) {
    long timeoutMs = convertDuration("timeout", timeout);
    if (timeoutMs > Call.MAX_TIMEOUT_MS) {
      throw new IllegalArgumentException("timeout is " + timeout + ", expected at most 55 minutes");
    }
    return timeoutMs;
  }

  static Optional<Instant> convertTime(long unixMs) {
    return unixMs == 0 ? Optional.empty() : Optional.of(Instant.ofEpochMilli(unixMs));
  }
}
