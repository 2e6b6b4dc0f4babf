// Seals a payment's details to the two banks and the overseer, and opens them. See `docs/reference/formats.md`.

import type { Directory } from "./answers.js";
import { bytesOf, hex, onlyKnown } from "./json.js";
import type { SecretKey } from "./keys.js";
import { compute } from "./native.js";
import type { Hex, Operation, Sealed, Sender } from "./protocol.js";
import type { SignedRequest } from "./request.js";

export type Sealing = {
  network: Hex;
  /** Who is to sign the operation. */
  sender: Sender;
  text: Uint8Array;
  /** It may be kept. If it has gone out of date, the ledger refuses the request as `wrong_recipients`. */
  directory: Directory;
  /** The members of the operation's two accounts. */
  banks: readonly [number, number];
  /** A reason code, such as `AC04`, which is not sealed. */
  reason?: string;
};

/** The operation with the sealed text. */
export function seal(operation: Operation, sealing: Sealing): Operation {
  const { text, directory, ...rest } = onlyKnown(
    sealing,
    "network",
    "sender",
    "text",
    "directory",
    "banks",
    "reason",
  );
  // Only the two banks' listings count, and there may be hundreds of others.
  const encryptionKeys = directory.members.map((it, member) =>
    rest.banks.includes(member) ? it.encryptionKeys : [],
  );
  const [sealed, digest] = compute<
    [{ detailed: { details: { sealed: Sealed }; operation: Operation } }, Hex]
  >({
    seal: { ...rest, operation, text: hex(text), overseer: directory.overseer, encryptionKeys },
  });
  sealed.detailed.details.sealed.textDigest = digest;
  return sealed;
}

/** @internal What `seal` left in the operation. */
export function textDigestOf(operation: Operation): Hex | undefined {
  return (operation as Extract<Operation, { detailed: unknown }>)?.detailed?.details?.sealed?.textDigest;
}

/** The secret half of an encryption key. Keep each for as long as what was sealed to it must be read. */
export class DecryptionKey {
  /** The half that the directory lists. */
  readonly publicKey: Hex;
  readonly #seed: Hex;

  /** Derives it from what `SecretKey.read` finds in a file of `epochal keygen --encryption`. */
  constructor(key: SecretKey) {
    this.#seed = key.apply("seed");
    this.publicKey = compute({ encryptionKey: this.#seed });
  }

  /** The text that is sealed in a request. Take that from `Client.requestOf`: this checks no signature. */
  open(network: Hex, request: SignedRequest): Uint8Array {
    return bytesOf(compute({ openDetails: { seed: this.#seed, network, request: request.hex } }));
  }
}
