package com.dorellpay.onelog;

import java.time.Duration;
import onelog.v1.Kv;

/** The options of one call. They are immutable. */
public final class CallOptions {
  /** A linearizable read, or a write with an identity of the client, within the client's timeout. */
  public static final CallOptions DEFAULT = new CallOptions(Kv.Request.getDefaultInstance(), 0);

  final Kv.Request fields;
  /** 0 means the client's timeout. */
  final long timeoutMs;

  private CallOptions(Kv.Request fields, long timeoutMs) {
    this.fields = fields;
    this.timeoutMs = timeoutMs;
  }

  /** Identifies a write within its first partition key. A repeat, from any client, returns the first result. */
  public CallOptions withIdempotencyKey(String key) {
    return withIdempotency(fields.getIdempotency().toBuilder().setKey(Values.encodeText("idempotencyKey", key)));
  }

  /** Sets the time for which the idempotency key is kept. The default is 24 hours. */
  public CallOptions withRetention(Duration retention) {
    return withIdempotency(fields.getIdempotency().toBuilder().setRetentionMs(Values.convertDuration("retention", retention)));
  }

  /** Sets the consistency of a get or scan. */
  public CallOptions withConsistency(Consistency consistency) {
    return new CallOptions(fields.toBuilder().setConsistency(Kv.Consistency.valueOf("CONSISTENCY_" + consistency)).build(), timeoutMs);
  }

  /** Sets the time for which the call retries, which is at most 55 minutes. */
  public CallOptions withTimeout(Duration timeout) {
    return new CallOptions(fields, Values.convertTimeout(timeout));
  }

  void checkRead() {
    if (fields.hasIdempotency()) {
      throw new IllegalArgumentException("a get or scan takes no idempotency key and no retention");
    }
  }

  private CallOptions withIdempotency(Kv.Idempotency.Builder idempotency) {
    return new CallOptions(fields.toBuilder().setIdempotency(idempotency).build(), timeoutMs);
  }
}
