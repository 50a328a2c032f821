package com.dorellpay.onelog;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/** XXH64 with seed 0. The JDK has none, and the libraries that do are compression libraries. */
final class XxHash64 {
  private static final long PRIME1 = 0x9E3779B185EBCA87L;
  private static final long PRIME2 = 0xC2B2AE3D27D4EB4FL;
  private static final long PRIME3 = 0x165667B19E3779F9L;
  private static final long PRIME4 = 0x85EBCA77C2B2AE63L;
  private static final long PRIME5 = 0x27D4EB2F165667C5L;

  private XxHash64() {}

  /** Consumes input. */
  static long hashBytes(ByteBuffer input) {
    int size = input.order(ByteOrder.LITTLE_ENDIAN).remaining();
    long hash = PRIME5;
    if (size >= 32) {
      long[] lanes = {PRIME1 + PRIME2, PRIME2, 0, -PRIME1};
      while (input.remaining() >= 32) {
        Arrays.setAll(lanes, index -> mixWord(lanes[index], input.getLong()));
      }
      hash = Long.rotateLeft(lanes[0], 1) + Long.rotateLeft(lanes[1], 7) + Long.rotateLeft(lanes[2], 12) + Long.rotateLeft(lanes[3], 18);
      for (long lane : lanes) {
        hash = (hash ^ mixWord(0, lane)) * PRIME1 + PRIME4;
      }
    }
    hash += size;
    while (input.remaining() >= 8) {
      hash = Long.rotateLeft(hash ^ mixWord(0, input.getLong()), 27) * PRIME1 + PRIME4;
    }
    if (input.remaining() >= 4) {
      hash = Long.rotateLeft(hash ^ Integer.toUnsignedLong(input.getInt()) * PRIME1, 23) * PRIME2 + PRIME3;
    }
    while (input.hasRemaining()) {
      hash = Long.rotateLeft(hash ^ Byte.toUnsignedLong(input.get()) * PRIME5, 11) * PRIME1;
    }
    hash = (hash ^ hash >>> 33) * PRIME2;
    hash = (hash ^ hash >>> 29) * PRIME3;
    return hash ^ hash >>> 32;
  }

  private static long mixWord(long accumulator, long word) {
    return Long.rotateLeft(accumulator + word * PRIME2, 31) * PRIME1;
  }
}
