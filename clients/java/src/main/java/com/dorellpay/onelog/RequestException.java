package com.dorellpay.onelog;

/** A failure with a code. */
public abstract class RequestException extends OneLogException {
  private static final long serialVersionUID = 1;

  private final String code;
  private final String reason;

  RequestException(String code, String reason, String message) {
    super(code + ": " + message);
    this.code = code;
    this.reason = reason;
  }

  /** Returns a code such as "overloaded". */
  public String getCode() {
    return code;
  }

  /** Returns a reason such as "no_majority", or the empty string. */
  public String getReason() {
    return reason;
  }
}
