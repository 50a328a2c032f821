package com.dorellpay.onelog;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.Optional;
import onelog.v1.Kv;

/**
 * The result of one operation, or one record of a scan.
 *
 * @param key after an append, the new record's key
 * @param value set by a get or scan
 * @param counter set by an increment
 * @param version unsigned. It grows with each change of the key, and 0 means absent unless isErased or isOmitted is set
 * @param expiresAt set by a get or scan of a record with a TTL
 * @param isErased set instead of the others, in the repeat of a write whose partition was erased since
 * @param isOmitted set instead of the others, if the operation has returned nothing of its record, as with omitResult
 */
public record StoredRecord(
    String key, ByteString value, long counter, long version, Optional<Instant> expiresAt, boolean isErased, boolean isOmitted) {
  /** The result's own key, if it has one, replaces key. */
  static StoredRecord create(String key, Kv.Result result) {
    return new StoredRecord(result.getKey().isEmpty() ? key : result.getKey().toStringUtf8(), result.getValue(),
        result.getCounter(), result.getVersion(), Values.convertTime(result.getExpiresAtMs()), result.getIsErased(), result.getIsOmitted());
  }
}
