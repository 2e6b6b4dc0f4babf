// One Rust client, whose answers settle promises. It decides nothing: it neither resends nor checks.

import { Malformed } from "./errors.js";
import { bytesOf, hex, onlyKnown, parse, stringify } from "./json.js";
import { whyNotSigned } from "./keys.js";
import { type Core, errorOf, type Failure, guarded, native, rethrow } from "./native.js";
import type { Outbox } from "./outbox.js";
import type { Entry, Hex } from "./protocol.js";
import { Receipt, SharedProof } from "./receipt.js";

export type CallOptions = {
  /** In milliseconds. A call with no verified answer by then fails with `OutcomeUnknown`. The default is 30,000. */
  timeout?: number;
  /** Gives the call up, which then fails with the signal's reason. A request that has left may still settle. */
  signal?: AbortSignal;
};

const TIMEOUT = 30_000;
const LONGEST_TIMEOUT = 1e12;
const LONGEST_TIMER = 2 ** 31 - 1;
/** Calls leave together at the event loop's next turn, so that they share a block. So many do not wait for it. */
const BURST = 128;

type Open = {
  resolve(answer: unknown): void;
  reject(error: unknown): void;
  signal?: AbortSignal;
  outbox?: Outbox;
};

type Message =
  | ["answer", id: number, unknown]
  | ["receipt", id: number, Entry]
  | ["proof", 0, page: Hex]
  | ["failed", id: number, Failure]
  | ["sign", question: number, [outbox: bigint, message: Hex]]
  | ["log", 0, string]
  | ["ended", 0, Failure];

/** @internal */
export class Connection {
  readonly #core: Core = guarded(() => new native.Core((batch) => this.#take(batch)));
  readonly #open = new Map<number, Open>();
  /** Thousands of calls may share a signal, so it gets one listener. */
  readonly #bySignal = new Map<AbortSignal, Set<number>>();
  /** Those with an external key and open calls, each with how many, and with what its key last threw. */
  readonly #outboxes = new Map<number, { outbox: Outbox; calls: number; thrown?: unknown }>();
  /** Keeps the process alive just while an answer is awaited. */
  readonly #keeper = setInterval(() => {}, LONGEST_TIMER).unref();
  #ids = 0;
  #unsent = 0;
  #proof = new SharedProof("");
  #ended?: Failure;
  #closing?: Promise<void>;
  #closed?: () => void;
  #isAbandoned = false;

  get hasEnded(): boolean {
    return this.#ended !== undefined;
  }

  /** Makes one of the `Asked` of `crates/binding-node/src/calls.rs`. */
  call<T>(asked: string | object, options: CallOptions = {}, outbox?: Outbox): Promise<T> {
    return new Promise((resolve, reject) => {
      const { timeout = TIMEOUT, signal } = onlyKnown(options, "timeout", "signal");
      signal?.throwIfAborted();
      if (this.#ended) throw errorOf(this.#ended);
      if (typeof timeout !== "number" || !(timeout >= 0))
        throw new Malformed("a timeout is a number of milliseconds");
      const id = this.#ids++;
      guarded(() => this.#core.call(id, Math.min(timeout, LONGEST_TIMEOUT), stringify(asked)));
      this.#begin(id, { resolve, reject, signal, outbox: outbox?.externalKey && outbox });
      this.#flushSoon();
    });
  }

  async verify(receipt: Uint8Array): Promise<Entry> {
    if (this.#ended) throw errorOf(this.#ended);
    return parse(await this.#core.verify(stringify(hex(receipt))).catch(rethrow));
  }

  /** Calls that are open fail with their outcome unknown. */
  close(): Promise<void> {
    this.#closing ??= new Promise((resolve) => {
      if (this.#ended) return resolve();
      this.#closed = resolve;
      this.#keeper.ref();
      this.#tell("stop");
    });
    return this.#closing;
  }

  /** No call will be made again, so it closes once those that are open have ended. */
  abandon(): void {
    this.#isAbandoned = true;
    if (this.#open.size === 0) void this.close();
  }

  #begin(id: number, open: Open): void {
    const { signal, outbox } = open;
    if (this.#open.set(id, open).size === 1) this.#keeper.ref();
    if (signal) {
      const ids = this.#bySignal.get(signal) ?? new Set();
      if (ids.size === 0) signal.addEventListener("abort", this.#abort);
      this.#bySignal.set(signal, ids.add(id));
    }
    if (outbox) {
      const inUse = this.#outboxes.get(outbox.number) ?? { outbox, calls: 0 };
      inUse.calls++;
      this.#outboxes.set(outbox.number, inUse);
    }
  }

  /** Forgets a call, and gives it unless it was given up before. */
  #finish(id: number): Open | undefined {
    const open = this.#open.get(id);
    if (!open) return;
    const { signal, outbox } = open;
    this.#open.delete(id);
    if (signal) {
      const ids = this.#bySignal.get(signal);
      if (ids?.delete(id) && ids.size === 0) {
        signal.removeEventListener("abort", this.#abort);
        this.#bySignal.delete(signal);
      }
    }
    const inUse = outbox && this.#outboxes.get(outbox.number);
    if (inUse && --inUse.calls === 0) this.#outboxes.delete(inUse.outbox.number);
    if (this.#open.size === 0 && !this.#closing) {
      this.#keeper.unref();
      if (this.#isAbandoned) void this.close();
    }
    return open;
  }

  readonly #abort = (event: Event): void => {
    const signal = event.target as AbortSignal;
    for (const id of this.#bySignal.get(signal) ?? []) {
      this.#tell({ cancel: id });
      this.#finish(id)?.reject(signal.reason);
    }
  };

  #tell(told: string | object): void {
    guarded(() => this.#core.tell(stringify(told)));
    this.#flushSoon();
  }

  #flushSoon(): void {
    if (++this.#unsent >= BURST) this.#flush();
    else if (this.#unsent === 1) setImmediate(this.#flush);
  }

  readonly #flush = (): void => {
    if (this.#unsent === 0) return;
    this.#unsent = 0;
    guarded(() => this.#core.flush());
  };

  #take(batch: string): void {
    for (const [kind, number, value] of parse<Message[]>(batch)) {
      if (kind === "receipt") this.#finish(number)?.resolve(new Receipt(value, this.#proof));
      else if (kind === "answer") this.#finish(number)?.resolve(value);
      else if (kind === "proof") this.#proof = new SharedProof(value);
      else if (kind === "failed") this.#fail(number, value);
      else if (kind === "sign") void this.#sign(number, Number(value[0]), value[1]);
      else if (kind === "log") process.emitWarning(value, "EpochalWarning");
      else this.#end(value);
    }
  }

  #fail(id: number, failure: Failure): void {
    const cause = this.#outboxes.get(this.#open.get(id)?.outbox?.number ?? -1)?.thrown;
    const isCause = cause !== undefined && failure.message.includes(whyNotSigned(cause));
    this.#finish(id)?.reject(errorOf(failure, isCause ? { cause } : undefined));
  }

  /** The outbox is locked until this replies. */
  async #sign(question: number, outbox: number, message: Hex): Promise<void> {
    const inUse = this.#outboxes.get(outbox);
    try {
      if (!inUse?.outbox.externalKey) throw new Error("its call was given up");
      const signature = hex(await inUse.outbox.externalKey.sign(bytesOf(message)));
      this.#tell({ signed: { question, signature } });
    } catch (error) {
      if (inUse) inUse.thrown = error;
      // The round trip mends half a surrogate pair, which Rust would refuse.
      this.#tell({ notSigned: { question, why: Buffer.from(whyNotSigned(error)).toString() } });
    }
  }

  #end(failure: Failure): void {
    this.#ended = failure;
    for (const id of this.#open.keys()) this.#finish(id)?.reject(errorOf(failure));
    clearInterval(this.#keeper);
    this.#closed?.();
  }
}
