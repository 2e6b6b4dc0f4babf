import { bytesOf } from "./json.js";
import { compute } from "./native.js";
import type { Content, Entry, Hex, Outcome } from "./protocol.js";

/** @internal Where a receipt's encoding comes from. */
export interface Encodings {
  of(position: bigint): Hex;
}

/** @internal The page of the log that proves several receipts. It is split only if one of them is stored. */
export class SharedProof implements Encodings {
  readonly #page: Hex;
  #split?: [first: bigint, receipts: Hex[]];

  constructor(page: Hex) {
    this.#page = page;
  }

  of(position: bigint): Hex {
    this.#split ??= compute<[bigint, Hex[]]>({ receipts: this.#page });
    return this.#split[1][Number(position - this.#split[0])];
  }
}

/** A request's entry, which is verified to be final. The ledger may still have refused it: see `ok`. */
export class Receipt {
  readonly entry: Entry;
  readonly outcome: Outcome;
  /** Whether the ledger did all that the request asked. */
  readonly ok: boolean;
  readonly #position: bigint;
  readonly #encodings: Encodings;

  /** @internal */
  constructor(entry: Entry, encodings: Encodings) {
    this.entry = entry;
    this.outcome = (entry.content as Extract<Content, { request: unknown }>).request.outcome;
    this.ok = entry.ok;
    this.#position = entry.position;
    this.#encodings = encodings;
  }

  /** The entry with its proof, as `Client.verify` and every other SDK read it. */
  get bytes(): Uint8Array {
    return bytesOf(this.#encodings.of(this.#position));
  }
}
