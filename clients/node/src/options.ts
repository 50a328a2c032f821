/** Checks the arguments that JavaScript would otherwise ignore or coerce. */

/** A value with the type "checked" is checked where it is converted. */
type OptionType = "boolean" | "number" | "string" | "array" | "signal" | "checked";

/** The compiler ensures that it has exactly the names of Options. */
export type OptionTypes<Options> = Readonly<Record<keyof Options, OptionType>>;

function hasType(value: unknown, type: OptionType): boolean {
  switch (type) {
    case "checked": return true;
    case "array": return Array.isArray(value);
    case "signal": return typeof (value as Partial<AbortSignal> | null)?.addEventListener === "function";
    default: return typeof value === type;
  }
}

/** Returns a description such as "String" or "Date". */
export function describeType(value: unknown): string {
  return Object.prototype.toString.call(value).slice("[object ".length, -1);
}

/** Refuses more than maxCount arguments, and options that the method does not use. An option may be undefined. */
export function checkArguments(
  method: string, argumentCount: number, maxCount: number, options?: unknown, types: Readonly<Record<string, OptionType>> = {},
): void {
  if (argumentCount > maxCount) {
    throw new TypeError(`${method} got ${argumentCount} arguments, expected at most ${maxCount}`);
  } else if (options !== undefined && Object.prototype.toString.call(options) !== "[object Object]") {
    throw new TypeError(`the options of ${method} have the type ${describeType(options)}, expected an object`);
  }
  for (const name in options as object) {
    const value = (options as Record<string, unknown>)[name];
    if (value !== undefined && !Object.hasOwn(types, name)) {
      throw new TypeError(`${method} has no option ${JSON.stringify(name)}, expected one of ${Object.keys(types).join(", ")}`);
    } else if (value !== undefined && !hasType(value, types[name])) {
      throw new TypeError(`${name} has the type ${describeType(value)}, expected the type ${types[name]}`);
    }
  }
}
