package com.dorellpay.onelog;

import onelog.v1.Kv;

/** The records of a scan. They are immutable. */
public final class ScanOptions {
  final Kv.ScanRequest message;
  final long limit;

  private ScanOptions(Kv.ScanRequest.Builder message, long limit) {
    this.message = message.build();
    this.limit = limit;
  }

  /** Selects all records with prefix, which must contain a complete partition key, in key order. */
  public static ScanOptions ofPrefix(String prefix) {
    return new ScanOptions(Kv.ScanRequest.newBuilder().setPrefix(Values.encodeText("prefix", prefix)).setAllowEmpty(true), Long.MAX_VALUE);
  }

  /** Selects only keys above key. */
  public ScanOptions startAfter(String key) {
    return new ScanOptions(message.toBuilder().setStartAfter(Values.encodeText("startAfter", key)), limit);
  }

  /** Selects only keys below key, unless it is empty. */
  public ScanOptions endBefore(String key) {
    return new ScanOptions(message.toBuilder().setEndBefore(Values.encodeText("endBefore", key)), limit);
  }

  /** Selects descending key order. */
  public ScanOptions reverse() {
    return new ScanOptions(message.toBuilder().setReverse(true), limit);
  }

  /** Sets the greatest number of records. Unlike Stream.limit, it also shortens the pages. */
  public ScanOptions withLimit(long recordCount) {
    if (recordCount < 0) {
      throw new IllegalArgumentException("the limit is " + recordCount + ", expected at least 0");
    }
    return new ScanOptions(message.toBuilder(), recordCount);
  }
}
