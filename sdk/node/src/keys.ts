// Opens a key wherever the command keeps one. See `docs/operate/keys.md`.

import { Malformed } from "./errors.js";
import { bytesOf, hex, parse, stringify } from "./json.js";
import { guarded, type Key, native, rethrow } from "./native.js";
import type { Hex } from "./protocol.js";

/** An Ed25519 key whose secret this process cannot read, as in a hardware module or a signing service. */
export interface ExternalKey {
  /** Its 32 bytes, in hexadecimal. */
  readonly publicKey: Hex;
  /**
   * Signs exactly these bytes with plain Ed25519 (RFC 8032).
   *
   * The same bytes must always get the same signature. Log none, since an outbox uses one as a secret.
   */
  sign(message: Uint8Array): Uint8Array | Promise<Uint8Array>;
}

export type SigningKey = SecretKey | ExternalKey;

/** An Ed25519 secret key. Printing it does not show the secret. */
export class SecretKey {
  readonly publicKey: Hex;
  readonly #key: Key;

  /** @internal */
  constructor(key: Key) {
    this.#key = key;
    this.publicKey = this.apply("public");
  }

  /** The key with these 32 secret bytes. */
  static fromSeed(seed: Uint8Array): SecretKey {
    return SecretKey.#of(hex(seed), false);
  }

  /** Reads a key file. As by the command, one that is not encrypted is refused if others can read it. */
  static async read(path: string, passphrase?: string): Promise<SecretKey> {
    return new SecretKey(await open({ file: { path, secret: passphrase } }));
  }

  static #of(seed: Hex, hedged: boolean): SecretKey {
    return new SecretKey(guarded(() => native.openKey(stringify({ seed: { seed, hedged } }))));
  }

  /** @internal The same key, with fresh randomness in its signatures. */
  hedged(): SecretKey {
    return SecretKey.#of(this.apply("seed"), true);
  }

  /** @internal Does one of the `Use`s of `crates/binding-node/src/keys.rs`. */
  apply(to: string | object): Hex {
    return guarded(() => this.#key.apply(stringify(to))).slice(1, -1);
  }
}

/**
 * Opens a key file, which may be encrypted, or the key that a `pkcs11:` URI names in a hardware module.
 *
 * `secret` is the passphrase or the PIN. It defaults to the first line of `$EPOCHAL_PASSPHRASE_FILE`.
 */
export async function openKey(location: string, secret?: string): Promise<SigningKey> {
  if (!/^pkcs11:/i.test(location)) return SecretKey.read(location, secret);
  const key = await open({ module: { uri: location, secret } });
  const apply = async (to: string | object) => parse<Hex>(await key.applyLater(stringify(to)).catch(rethrow));
  return {
    publicKey: await apply("public"),
    sign: async (message) => bytesOf(await apply({ sign: hex(message) })),
  };
}

function open(source: object): Promise<Key> {
  return native.openKeyLater(stringify(source)).catch(rethrow);
}

/** @internal */
export function usable(key: SigningKey): SigningKey {
  if (key instanceof SecretKey || (typeof key?.sign === "function" && typeof key.publicKey === "string"))
    return key;
  throw new Malformed("give the key that `await openKey` has, or an object with a `publicKey` and a `sign`");
}

/** @internal What a key that failed to sign threw, for people. */
export function whyNotSigned(error: unknown): string {
  return error instanceof Error ? `${error.name}: ${error.message}` : `it threw a ${typeof error}`;
}
