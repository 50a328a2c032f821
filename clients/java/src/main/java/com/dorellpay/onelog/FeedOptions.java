package com.dorellpay.onelog;

import onelog.v1.FeedOuterClass;

/** The changes of a feed. They are immutable. */
public final class FeedOptions {
  final FeedOuterClass.ChangesRequest message;

  private FeedOptions(FeedOuterClass.ChangesRequest.Builder message) {
    this.message = message.build();
  }

  /** Selects the changes of all keys with prefix, which may be empty, from now on. */
  public static FeedOptions ofPrefix(String prefix) {
    return new FeedOptions(FeedOuterClass.ChangesRequest.newBuilder().setPrefix(Values.encodeText("prefix", prefix)));
  }

  /** Continues after the batch with cursor, unless it is empty. */
  public FeedOptions withCursor(String cursor) {
    return new FeedOptions(message.toBuilder().setCursor(cursor));
  }

  /** Starts a feed without a cursor with the existing records. */
  public FeedOptions fromSnapshot() {
    return new FeedOptions(message.toBuilder().setFromSnapshot(true));
  }

  /** Lets count consumers share the shards, of which this is the one with index, from 0. */
  public FeedOptions withConsumer(int index, int count) {
    return new FeedOptions(message.toBuilder().setConsumerIndex(index).setConsumerCount(count));
  }
}
