package com.dorellpay.onelog;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import onelog.v1.Kv;

/** One request and its identity. It has at most one current attempt, which is in connection under request.id. */
final class Call {
  static final long MAX_TIMEOUT_MS = 55 * 60_000;
  static final int WRITE = 0;
  static final int READ = 1;
  private static final long DEFAULT_RETENTION_MS = 24 * 3600_000;

  /** It completes on a thread of the router, so no code of the user may depend on it directly. */
  final CompletableFuture<Kv.Response> response = new CompletableFuture<>();
  final Kv.Request.Builder request;
  final Shard shard;
  final int size;
  final int kind;
  final boolean acceptsFollower;
  final boolean hasKey;
  final long startTime = Timing.getNow();
  final long deadline;
  private final long wallStartTime = System.currentTimeMillis();

  Connection connection;
  long sendTime;
  /** Null, or counts the call until it finishes or retries. */
  Credits credits;
  Kv.Error lastError = Kv.Error.getDefaultInstance();
  /** Set once an attempt of a write may have taken effect without a known result. */
  boolean isUnknown;
  long term;
  int failureCount;
  int overloadCount;
  int renewalCount;
  private long sessionNamespace;

  Call(Kv.Request message, List<Shard> shards, long timeoutMs) {
    boolean isRead = true;
    for (Kv.Operation operation : message.getOperationsList()) {
      isRead &= operation.getType() == Kv.OperationType.OPERATION_TYPE_GET || operation.getType() == Kv.OperationType.OPERATION_TYPE_CHECK;
    }
    ByteString key = message.getOperationsCount() > 0 ? message.getOperations(0).getKey() : message.getScan().getPrefix();
    request = message.toBuilder();
    shard = shards.get((int) ((long) Shard.getSlot(key) * shards.size() / Shard.SLOT_COUNT));
    size = message.getSerializedSize();
    kind = isRead ? READ : WRITE;
    acceptsFollower = isRead && message.getConsistencyValue() + message.getScan().getConsistencyValue() != 0;
    hasKey = !isRead && message.hasIdempotency();
    deadline = startTime + timeoutMs;
  }

  boolean hasSlot(int firstSlot, List<Integer> otherSlots) {
    return request.getOperationsList().stream()
        .mapToInt(operation -> Shard.getSlot(operation.getKey()))
        .anyMatch(slot -> slot == firstSlot || otherSlots.contains(slot));
  }

  /** Only the wall clock shows a suspension of the machine. */
  long getAge(long now) {
    return Math.max(now - startTime, System.currentTimeMillis() - wallStartTime);
  }

  void openSession(long clientId) {
    request.getSessionBuilder().setClientId(clientId).setSequence(shard.nextSequence++).setFirstUnanswered(shard.firstUnanswered);
  }

  /** Reports whether the next attempt may use namespace, which is 0 if the node has named none. */
  boolean bindSession(long namespace) {
    if (namespace == 0 || !request.hasSession()) {
      return true;
    } else if (isUnknown && sessionNamespace != 0 && sessionNamespace != namespace) {
      return false;
    }
    sessionNamespace = namespace;
    return true;
  }

  /** Makes the shard refuse attempts that could outlast the stored result. startMs is in cluster time. */
  void setExpiry(long startMs) {
    if (hasKey) {
      long retentionMs = request.getIdempotency().getRetentionMs() == 0 ? DEFAULT_RETENTION_MS : request.getIdempotency().getRetentionMs();
      request.setRetryDeadlineMs(startMs + Math.min(Math.max(retentionMs / 4, 30_000), MAX_TIMEOUT_MS));
    } else {
      request.getSessionBuilder().setExpiresAtMs(startMs + Math.max(deadline - startTime, 120_000) + 10_000);
    }
  }

  void setEpoch(long epoch) {
    shard.timeEpoch = Math.max(shard.timeEpoch, epoch);
    if (hasKey) {
      request.setRetryTimeEpoch(shard.timeEpoch);
    } else {
      request.getSessionBuilder().setTimeEpoch(shard.timeEpoch);
    }
  }

  Kv.Request createAttempt(long now) {
    request.setCallAgeMs(hasKey ? (int) Math.min(getAge(now), 0xFFFFFFFFL) : 0);
    return request.setTimeoutMs((int) Math.max(deadline - now, 1)).build();
  }

  /** Precedes the first retry or the end. A call that retries for a failed shard must not exclude the other shards. */
  void releaseCredit() {
    if (credits != null) {
      credits.callCount--;
      credits = null;
    }
  }
}
