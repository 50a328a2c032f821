package com.dorellpay.onelog;

import java.util.List;
import java.util.Optional;

/**
 * The final result of the write with an idempotency key.
 *
 * @param failure empty if the write was applied. Otherwise its own exception, or one with the code "cancelled"
 * @param records the results of an applied write. Only an append has a key. They need permission to read every key
 */
public record Resolution(Optional<OneLogException> failure, List<StoredRecord> records) {}
