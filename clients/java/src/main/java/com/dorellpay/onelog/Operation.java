package com.dorellpay.onelog;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import onelog.v1.Kv;

/** One step of a transaction. It is immutable, and takes at most one condition. */
public final class Operation {
  final String key;
  final Kv.Operation message;

  private Operation(String key, Kv.Operation.Builder message) {
    this.key = key;
    this.message = message.build();
  }

  static Operation create(Kv.OperationType type, String key, ByteString value, long delta) {
    ByteString encodedKey = Values.encodeText("key", key);
    return new Operation(key, Kv.Operation.newBuilder().setType(type).setKey(encodedKey).setValue(value).setDelta(delta));
  }

  /** Reads key. An absent key has version 0. */
  public static Operation get(String key) {
    return create(Kv.OperationType.OPERATION_TYPE_GET, key, ByteString.EMPTY, 0);
  }

  /** Sets key. With ifVersion or ifValue, it is a compare-and-set. */
  public static Operation put(String key, ByteString value) {
    return create(Kv.OperationType.OPERATION_TYPE_PUT, key, value, 0);
  }

  /** Sets key to value in UTF-8. */
  public static Operation put(String key, String value) {
    return put(key, Values.encodeText("value", value));
  }

  /** Removes key. Without a condition, an absent key is no failure. */
  public static Operation delete(String key) {
    return create(Kv.OperationType.OPERATION_TYPE_DELETE, key, ByteString.EMPTY, 0);
  }

  /** Adds delta to a counter. An absent key counts as 0. */
  public static Operation increment(String key, long delta) {
    return create(Kv.OperationType.OPERATION_TYPE_INCREMENT, key, ByteString.EMPTY, delta);
  }

  /** Changes nothing, and fails the transaction unless key meets the condition, which is required. */
  public static Operation check(String key) {
    return create(Kv.OperationType.OPERATION_TYPE_CHECK, key, ByteString.EMPTY, 0);
  }

  /** Creates a record under prefix plus 20 digits that only grow. prefix must contain a complete partition key. */
  public static Operation append(String prefix, ByteString value) {
    return create(Kv.OperationType.OPERATION_TYPE_APPEND, prefix, value, 0);
  }

  /** Appends value in UTF-8. */
  public static Operation append(String prefix, String value) {
    return append(prefix, Values.encodeText("value", value));
  }

  /**
   * Removes every record of the partition of key, without running onExpiry, and the values in its stored results.
   * It must be the only operation of its call.
   */
  public static Operation erase(String key) {
    return create(Kv.OperationType.OPERATION_TYPE_ERASE, key, ByteString.EMPTY, 0);
  }

  /** Requires that the key is absent. */
  public Operation ifAbsent() {
    return new Operation(key, addCondition(Kv.Condition.CONDITION_ABSENT));
  }

  /** Requires that the key is present. */
  public Operation ifPresent() {
    return new Operation(key, addCondition(Kv.Condition.CONDITION_PRESENT));
  }

  /** Requires that the key has this version. 0 means absent. */
  public Operation ifVersion(long version) {
    return new Operation(key, addCondition(Kv.Condition.CONDITION_VERSION).setExpectedVersion(version));
  }

  /** Requires that the key is present with this value. */
  public Operation ifValue(ByteString value) {
    return new Operation(key, addCondition(Kv.Condition.CONDITION_VALUE).setExpectedValue(value));
  }

  /** Requires that the key is present with this value in UTF-8. */
  public Operation ifValue(String value) {
    return ifValue(Values.encodeText("value", value));
  }

  /** Fails an increment whose result would be below min. */
  public Operation withMin(long min) {
    return new Operation(key, message.toBuilder().setMin(min));
  }

  /** Fails an increment whose result would be above max. */
  public Operation withMax(long max) {
    return new Operation(key, message.toBuilder().setMax(max));
  }

  /** Makes the record of a put or append expire, or a counter that the increment creates. */
  public Operation withTtl(Duration ttl) {
    return new Operation(key, message.toBuilder().setTtlMs(Values.convertDuration("ttl", ttl)));
  }

  /**
   * Leaves the result of an increment or append empty, as it is outside the first operation's partition key. An
   * increment then need not wait for other transactions on its counter.
   */
  public Operation omitResult() {
    return new Operation(key, message.toBuilder().setOmitsResults(true));
  }

  /** Makes a put with a TTL run operations once, together with the removal of its record at its expiry. */
  public Operation onExpiry(List<Operation> operations) {
    if (message.getType() != Kv.OperationType.OPERATION_TYPE_PUT) {
      throw new IllegalArgumentException("onExpiry applies once to a put, and the operation is " + message.getType());
    }
    Kv.OperationList.Builder nested = Kv.OperationList.newBuilder();
    operations.forEach(operation -> nested.addOperations(operation.message));
    Kv.Operation.Builder put = message.toBuilder().setType(Kv.OperationType.OPERATION_TYPE_PUT_WITH_ON_EXPIRY);
    return new Operation(key, put.setOnExpiry(nested.build().toByteString()));
  }

  private Kv.Operation.Builder addCondition(Kv.Condition condition) {
    if (message.getCondition() != Kv.Condition.CONDITION_NONE) {
      throw new IllegalArgumentException("an operation takes at most one condition");
    }
    return message.toBuilder().setCondition(condition);
  }
}
