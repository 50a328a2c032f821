package com.dorellpay.onelog;

/** The write may have taken effect, or may still. Repeat it with the same idempotency key. */
public final class UnknownOutcomeException extends RequestException {
  private static final long serialVersionUID = 1;

  UnknownOutcomeException(String code, String reason, String message) {
    super(code, reason, message);
  }
}
