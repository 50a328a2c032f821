package com.dorellpay.onelog;

/** A condition or bound did not hold, and nothing changed. */
public final class ConditionFailedException extends OneLogException {
  private static final long serialVersionUID = 1;

  private final int index;
  private final transient StoredRecord current;

  ConditionFailedException(int index, StoredRecord current) {
    super("condition failed: operation " + index + (current.isErased() || current.isOmitted()
        ? ", whose result is omitted or erased" : " found version " + Long.toUnsignedString(current.version())));
    this.index = index;
    this.current = current;
  }

  /** Returns the position of the failed operation in its transaction. */
  public int getIndex() {
    return index;
  }

  /** Returns what that operation saw. */
  public StoredRecord getCurrent() {
    return current;
  }
}
