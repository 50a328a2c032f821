package com.dorellpay.onelog;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import onelog.v1.FeedOuterClass;

/**
 * One batch of a feed.
 *
 * @param cursor continues after this batch
 * @param cutTime if present, the changes so far are a state that the cluster had
 */
public record ChangeBatch(List<ChangeSet> changeSets, String cursor, Optional<Instant> cutTime) {
  /** The kinds of change. Only a record with onExpiry has EXPIRE. */
  public enum Type { PUT, DELETE, INCREMENT, EXPIRE }

  /**
   * The new state of one record. value is also set by an increment. version is 0 after a removal. With hasOnExpiry, the
   * record stays after expiresAt, until a change removes it.
   */
  public record Change(
      Type type, String key, ByteString value, long delta, long version, Optional<Instant> expiresAt, boolean hasOnExpiry) {}

  /**
   * What one request has changed in one shard. The parts of a transaction across shards share a transactionId. A set whose
   * erasedPartitionKey is not empty begins an erasure, whose deletes follow in later sets.
   */
  public record ChangeSet(
      int shard, long logIndex, Instant time, String idempotencyKey, long transactionId, boolean isSnapshot, List<Change> changes,
      String erasedPartitionKey) {}

  static ChangeBatch create(FeedOuterClass.ChangeBatch batch) {
    List<ChangeSet> changeSets = batch.getChangeSetsList().stream().map(ChangeBatch::convertChangeSet).toList();
    return new ChangeBatch(changeSets, batch.getCursor(), Values.convertTime(batch.getCut().getTimeMs()));
  }

  private static ChangeSet convertChangeSet(FeedOuterClass.ChangeSet set) {
    List<Change> changes = set.getChangesList().stream().map(change -> new Change(
        Type.valueOf(change.getType().name().substring("TYPE_".length())), change.getKey().toStringUtf8(), change.getValue(),
        change.getDelta(), change.getVersion(), Values.convertTime(change.getExpiresAtMs()), change.getHasOnExpiry())).toList();
    return new ChangeSet(set.getShard(), set.getIndex(), Instant.ofEpochMilli(set.getTimeMs()),
        set.getIdempotencyKey().toStringUtf8(), set.getTransactionId(), set.getIsSnapshot(), changes,
        set.getErasedPartitionKey().toStringUtf8());
  }
}
