package com.dorellpay.onelog;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * What a client knows about one shard.
 *
 * <p>Invariant: every session sequence below firstUnanswered belongs to a call that has returned.
 */
final class Shard {
  static final int SLOT_COUNT = 65535;

  List<Integer> replicaIds;
  int leaderId;
  long term;
  long timeEpoch;
  long outstandingSize;
  /** While leaderId is only a guess, one write and one read per backoff are sent, at probeTimes[call.kind]. */
  boolean isLeaderless;
  final long[] probeTimes = new long[2];
  /** The other calls wait here, by call.kind. */
  final List<Set<Call>> waitingCalls = List.of(new LinkedHashSet<>(), new LinkedHashSet<>());
  /** Null, or the connection to another replica, which pushes the leader's successor. */
  Connection standby;
  /** A lost standby is replaced at this random time, so that not all clients dial at once, or after silence. */
  long standbyTime;
  long nextSequence = 1;
  long firstUnanswered = 1;
  private final Set<Long> returnedSequences = new HashSet<>();

  Shard(List<Integer> replicaIds) {
    this.replicaIds = replicaIds;
    leaderId = replicaIds.get(0);
  }

  static int getSlot(ByteString key) {
    int start = findByte(key, '{', 0) + 1;
    int end = start > 0 ? findByte(key, '}', start) : 0;
    long hash = XxHash64.hashBytes((end > start ? key.substring(start, end) : key).asReadOnlyByteBuffer());
    return (int) Long.remainderUnsigned(hash, SLOT_COUNT);
  }

  void releaseSequence(long sequence) {
    returnedSequences.add(sequence);
    while (returnedSequences.remove(firstUnanswered)) {
      firstUnanswered++;
    }
  }

  private static int findByte(ByteString bytes, char expected, int start) {
    for (int index = start; index < bytes.size(); index++) {
      if (bytes.byteAt(index) == expected) {
        return index;
      }
    }
    return -1;
  }
}
