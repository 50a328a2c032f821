import * as kv from "./generated/onelog/v1/kv.js";
import { checkArguments, describeType, type OptionTypes } from "./options.js";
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

/** @internal */
export const CONDITION_TYPES: OptionTypes<Conditions> = { ifAbsent: "boolean", ifPresent: "boolean", ifVersion: "checked", ifValue: "checked" };
/** @internal */
export const PUT_TYPES: OptionTypes<PutOptions> = { ...CONDITION_TYPES, ttlMs: "number", onExpiry: "array" };
/** @internal */
export const APPEND_TYPES: OptionTypes<AppendOptions> = { ttlMs: "number", omitResult: "boolean" };
/** @internal */
export const INCREMENT_TYPES: OptionTypes<IncrementOptions> = { ...APPEND_TYPES, min: "checked", max: "checked", ifPresent: "boolean" };

const DEFAULTS = kv.Operation.create();

/** @internal */
export function getMessages(name: string, operations: readonly Operation[]): kv.Operation[] {
  if (!Array.isArray(operations)) {
    throw new TypeError(`${name} has the type ${describeType(operations)}, expected an array`);
  }
  return Array.from(operations, (operation: unknown) => {
    if (!(operation instanceof Operation)) {
      throw new TypeError(`${name} has an element of the type ${describeType(operation)}, expected an Operation`);
    }
    return operation.message;
  });
}

/** @internal The caller has checked options. */
export function createWrite(type: kv.OperationType, key: string, value: Value, options: PutOptions & AppendOptions = {}): Operation {
  const operation = new Operation(type, key, options);
  operation.message.value = encodeValue("value", value);
  if (options.onExpiry?.length) {
    operation.message.type = kv.OperationType.PUT_WITH_ON_EXPIRY;
    operation.message.onExpiry = kv.OperationList.encode({ operations: getMessages("onExpiry", options.onExpiry) }).finish();
  }
  return operation;
}

/** @internal The caller has checked options. */
export function createIncrement(key: string, delta: Integer, options: IncrementOptions = {}): Operation {
  const operation = new Operation(kv.OperationType.INCREMENT, key, options);
  operation.message.delta = convertInteger("delta", delta);
  operation.message.min = options.min === undefined ? undefined : convertInteger("min", options.min);
  operation.message.max = options.max === undefined ? undefined : convertInteger("max", options.max);
  return operation;
}

/** One step of a transaction. It has its own copy of each value. */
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
    // Array.map passes three arguments.
    checkArguments("get", arguments.length === 3 ? 1 : arguments.length, 1);
    return new Operation(kv.OperationType.GET, key);
  }

  /** Sets key. With ifVersion or ifValue, it is a compare-and-set. */
  static put(key: string, value: Value, options?: PutOptions): Operation {
    checkArguments("put", arguments.length, 3, options, PUT_TYPES);
    return createWrite(kv.OperationType.PUT, key, value, options);
  }

  /** Removes key. Without a condition, an absent key is no error. */
  static delete(key: string, conditions?: Conditions): Operation {
    checkArguments("delete", arguments.length, 2, conditions, CONDITION_TYPES);
    return new Operation(kv.OperationType.DELETE, key, conditions);
  }

  /** Adds delta to a counter. An absent key counts as 0. */
  static increment(key: string, delta: Integer, options?: IncrementOptions): Operation {
    checkArguments("increment", arguments.length, 3, options, INCREMENT_TYPES);
    return createIncrement(key, delta, options);
  }

  /** Changes nothing, and fails the transaction unless key meets the condition. */
  static check(key: string, condition: Conditions): Operation {
    checkArguments("check", arguments.length, 2, condition, CONDITION_TYPES);
    return new Operation(kv.OperationType.CHECK, key, condition);
  }

  /** Creates a record under prefix plus 20 digits that only grow. prefix must contain a complete partition key. */
  static append(prefix: string, value: Value, options?: AppendOptions): Operation {
    checkArguments("append", arguments.length, 3, options, APPEND_TYPES);
    return createWrite(kv.OperationType.APPEND, prefix, value, options);
  }
}
