import * as kv from "./generated/onelog/v1/kv.js";
import { convertDuration, convertInteger, encodeValue, type Integer, type Value } from "./record.js";

/** An operation takes at most one condition. */
export interface Conditions {
  ifAbsent?: boolean;
  ifPresent?: boolean;
  /** 0 means absent. */
  ifVersion?: Integer;
  ifValue?: Value;
}

export interface TtlOptions {
  /** The lifetime of the record. An increment applies it only when it creates the key. */
  ttlMs?: number;
}

export interface PutOptions extends Conditions, TtlOptions {
  /** With ttlMs: operations that run once, together with the record's removal at its expiry. */
  onExpiry?: readonly Operation[];
}

export interface AppendOptions extends TtlOptions {
  /**
   * Leaves the result empty, as it is outside the first operation's partition key. An increment then need not wait for
   * other transactions on its counter.
   */
  omitResult?: boolean;
}

export interface IncrementOptions extends AppendOptions {
  /** The least result. */
  min?: Integer;
  /** The greatest result. */
  max?: Integer;
  ifPresent?: boolean;
}

const DEFAULTS = kv.Operation.create();

/** One step of a transaction. */
export class Operation {
  /** @internal */
  readonly message: kv.Operation;

  /** @internal */
  constructor(type: kv.OperationType, readonly key: string, options: Conditions & AppendOptions = {}) {
    const { ifAbsent, ifPresent, ifVersion, ifValue, ttlMs } = options;
    const message = (this.message = { ...DEFAULTS, type, key: encodeValue("key", key), ttlMs: convertDuration("ttlMs", ttlMs) });
    message.omitsResults = options.omitResult ?? false;
    if (Number(!!ifAbsent) + Number(!!ifPresent) + Number(ifVersion !== undefined) + Number(ifValue !== undefined) > 1) {
      throw new TypeError("an operation takes at most one of ifAbsent, ifPresent, ifVersion and ifValue");
    } else if (ifAbsent || ifPresent) {
      message.condition = ifAbsent ? kv.Condition.ABSENT : kv.Condition.PRESENT;
    } else if (ifVersion !== undefined) {
      message.condition = kv.Condition.VERSION;
      message.expectedVersion = convertInteger("ifVersion", ifVersion);
    } else if (ifValue !== undefined) {
      message.condition = kv.Condition.VALUE;
      message.expectedValue = encodeValue("ifValue", ifValue);
    }
  }

  /** Reads key. An absent key has version 0. */
  static get(key: string): Operation {
    return new Operation(kv.OperationType.GET, key);
  }

  /** Sets key. With ifVersion or ifValue, it is a compare-and-set. */
  static put(key: string, value: Value, options: PutOptions = {}): Operation {
    const operation = new Operation(kv.OperationType.PUT, key, options);
    operation.message.value = encodeValue("value", value);
    if (options.onExpiry?.length) {
      operation.message.type = kv.OperationType.PUT_WITH_ON_EXPIRY;
      operation.message.onExpiry = kv.OperationList.encode({ operations: options.onExpiry.map((step) => step.message) }).finish();
    }
    return operation;
  }

  /** Removes key. Without a condition, an absent key is no error. */
  static delete(key: string, conditions?: Conditions): Operation {
    return new Operation(kv.OperationType.DELETE, key, conditions);
  }

  /** Adds delta to a counter. An absent key counts as 0. */
  static increment(key: string, delta: Integer, options: IncrementOptions = {}): Operation {
    const operation = new Operation(kv.OperationType.INCREMENT, key, options);
    operation.message.delta = convertInteger("delta", delta);
    operation.message.min = options.min === undefined ? undefined : convertInteger("min", options.min);
    operation.message.max = options.max === undefined ? undefined : convertInteger("max", options.max);
    return operation;
  }

  /** Changes nothing, and fails the transaction unless key meets the condition. */
  static check(key: string, condition: Conditions): Operation {
    return new Operation(kv.OperationType.CHECK, key, condition);
  }

  /** Creates a record under prefix plus 20 digits that only grow. prefix must contain a complete partition key. */
  static append(prefix: string, value: Value, options?: AppendOptions): Operation {
    const operation = new Operation(kv.OperationType.APPEND, prefix, options);
    operation.message.value = encodeValue("value", value);
    return operation;
  }
}
