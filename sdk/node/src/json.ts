// Values on their way to and from the Rust inside. `crates/binding-node/src/json.rs` is the other side.

import { Malformed } from "./errors.js";
import type { Hex, Time } from "./protocol.js";

/** No value of the protocol's is nested so deeply, so one that is must contain itself. */
const DEEPEST = 32;
const KEPT_NAMES = 1000;
const names = new Map<string, string>();

export function hex(bytes: Uint8Array): Hex {
  if (!(bytes instanceof Uint8Array)) throw new Malformed(`bytes must be a Uint8Array, not ${typeof bytes}`);
  return Buffer.from(bytes.buffer, bytes.byteOffset, bytes.byteLength).toString("hex");
}

/** The bytes have memory of their own, so that a copy of their `buffer` holds nothing else. */
export function bytesOf(text: Hex): Uint8Array {
  return new Uint8Array(Buffer.from(text, "hex"));
}

/** A number that may already have been rounded is refused. */
export function stringify(value: unknown, depth = 0): string {
  switch (typeof value) {
    case "bigint":
    case "boolean":
      return `${value}`;
    case "number":
      if (Number.isSafeInteger(value)) return `${value}`;
      throw new Malformed(
        `${value} is not a whole number below 2^53; give a bigint, and amounts in minor units`,
      );
    case "string":
      return JSON.stringify(value);
    case "undefined":
      return "null";
    case "object":
      if (value === null) return "null";
      if (depth > DEEPEST) throw new Malformed("the value contains itself, or is nested too deeply");
      return Array.isArray(value)
        ? `[${Array.from(value, (item) => stringify(item, depth + 1)).join()}]`
        : stringifyFields(value as Record<string, unknown>, depth + 1);
    default:
      throw new Malformed(`a ${typeof value} cannot be sent`);
  }
}

function stringifyFields(value: Record<string, unknown>, depth: number): string {
  let text = "";
  for (const name of Object.keys(value)) {
    if (value[name] !== undefined)
      text += `${text && ","}${snakeCase(name)}:${stringify(value[name], depth)}`;
  }
  if (text === "" && depth === 1) throw new Malformed(`${Object.keys(value).join()}: a value is missing`);
  return `{${text}}`;
}

function snakeCase(name: string): string {
  let quoted = names.get(name);
  if (quoted === undefined) {
    quoted = JSON.stringify(name.replace(/[A-Z]/g, (letter) => `_${letter.toLowerCase()}`));
    if (names.size < KEPT_NAMES) names.set(name, quoted);
  }
  return quoted;
}

export function parse<T>(text: string): T {
  return withBigints(JSON.parse(text)) as T;
}

/** It changes the value in place, which is several times as fast as a reviver. */
function withBigints(value: unknown): unknown {
  if (typeof value !== "object" || value === null) return value;
  if (Array.isArray(value)) {
    for (let index = 0; index < value.length; index++) value[index] = withBigints(value[index]);
    return value;
  }
  const fields = value as Record<string, unknown>;
  if (typeof fields.$ === "string") return BigInt(fields.$);
  for (const name of Object.keys(fields)) {
    if (typeof fields[name] === "object") fields[name] = withBigints(fields[name]);
  }
  return value;
}

/** Refuses options that would be ignored, such as a misspelt deadline. */
export function onlyKnown<T extends object>(options: T, ...known: (keyof T)[]): T {
  if (typeof options !== "object" || options === null) throw new Malformed("options must be an object");
  const unknown = Object.keys(options).find((name) => !known.includes(name as keyof T));
  if (unknown) throw new Malformed(`there is no option \`${unknown}\`, but only ${known.join(", ")}`);
  return options;
}

/** Refuses what `Date.now()` gives. It would stand for a moment in 1970, and as a deadline have the request refused for good. */
export function inMicroseconds<T extends Time | undefined>(time: T): T {
  if (time !== undefined && time >= 1e12 && time < 1e14)
    throw new Malformed(
      `the time ${time} is in milliseconds; give microseconds, as in BigInt(Date.now()) * 1000n`,
    );
  return time;
}
