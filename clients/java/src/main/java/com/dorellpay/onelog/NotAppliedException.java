package com.dorellpay.onelog;

/** This call changed nothing and never will. */
public final class NotAppliedException extends RequestException {
  private static final long serialVersionUID = 1;

  NotAppliedException(String code, String reason, String message) {
    super(code, reason, message);
  }
}
