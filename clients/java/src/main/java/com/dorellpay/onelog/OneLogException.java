package com.dorellpay.onelog;

import java.util.List;
import java.util.Locale;
import onelog.v1.Kv;
import onelog.v1.Kv.Outcome;

/** The base class of all outcomes other than applied. */
public abstract class OneLogException extends RuntimeException {
  private static final long serialVersionUID = 1;

  OneLogException(String message) {
    super(message);
  }

  /** Returns the exception for the status of response or of its resolution. operations may be empty. */
  static OneLogException create(Outcome outcome, Kv.Error error, Kv.Response response, List<Operation> operations) {
    if (outcome == Outcome.OUTCOME_CONDITION_FAILED) {
      int index = response.getFailedIndex();
      Kv.Result result = response.getResultsCount() > 0 ? response.getResults(0) : Kv.Result.getDefaultInstance();
      return new ConditionFailedException(index, StoredRecord.create(operations.isEmpty() ? "" : operations.get(index).key, result));
    }
    String code = error.getCode().name().replace("ERROR_CODE_", "").toLowerCase(Locale.ROOT);
    String reason = error.getReasonValue() == 0 ? "" : error.getReason().name().replace("REFUSAL_REASON_", "").toLowerCase(Locale.ROOT);
    return outcome == Outcome.OUTCOME_NOT_APPLIED
        ? new NotAppliedException(code, reason, error.getMessage())
        : new UnknownOutcomeException(code, reason, error.getMessage());
  }
}
