// The native module, which is `crates/binding-node`. All that it takes and gives is JSON, and so are its errors' messages.

import { fileURLToPath } from "node:url";
import { getSystemErrorName } from "node:util";
import * as errors from "./errors.js";
import { parse, stringify } from "./json.js";
import type { Entry, Hex } from "./protocol.js";
import { Receipt } from "./receipt.js";
import { SignedRequest } from "./request.js";

export interface Core {
  call(id: number, timeout: number, call: string): void;
  tell(told: string): void;
  flush(): void;
  verify(receipt: string): Promise<string>;
}

export interface Key {
  apply(to: string): string;
  applyLater(to: string): Promise<string>;
}

interface Module {
  Core: new (deliver: (batch: string) => void) => Core;
  openKey(source: string): Key;
  openKeyLater(source: string): Promise<Key>;
  compute(wanted: string): string;
}

export type Failure = {
  name: keyof typeof errors;
  message: string;
  code: string | null;
  errno: number | null;
  receipt: { entry: Entry; bytes: Hex } | null;
  request: Hex | null;
};

function load(): Module {
  const [module, system] = [{ exports: {} }, `${process.platform}-${process.arch}`];
  try {
    process.dlopen(module, fileURLToPath(new URL(`../native/${system}.node`, import.meta.url)));
  } catch (cause) {
    throw new Error(
      `Epochal's library for ${system} cannot be loaded. A release has it for Linux with glibc 2.28, on x64 and arm64. ` +
        "On another Unix, run `npm pack` in sdk/node of a checkout, which needs Rust 1.95 and a C compiler, and install " +
        "the file that it makes. On Windows, use WSL or the gateway. A bundler must leave this package external.",
      { cause },
    );
  }
  return module.exports as Module;
}

export const native = load();

const CLASSES = { ...errors };

export function errorOf(failure: Failure, options?: ErrorOptions): errors.EpochalError {
  const { name, message, code, errno, receipt, request } = failure;
  return Object.assign(
    new CLASSES[name](message, options),
    code && { code },
    errno && { code: getSystemErrorName(-errno) },
    receipt && { receipt: new Receipt(receipt.entry, { of: () => receipt.bytes }) },
    request && { request: new SignedRequest(request) },
  );
}

/** Throws what the native module threw, as one of this package's errors. */
export function rethrow(error: unknown): never {
  const message = (error as Error).message;
  throw message.startsWith('{"name":') ? errorOf(parse(message)) : error;
}

export function guarded<T>(work: () => T): T {
  try {
    return work();
  } catch (error) {
    rethrow(error);
  }
}

/** Works out one of the `Wanted` of `crates/binding-node/src/functions.rs`. */
export function compute<T>(wanted: object): T {
  return parse(guarded(() => native.compute(stringify(wanted))));
}
