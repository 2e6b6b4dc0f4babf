import { resolve } from "node:path";
import { Malformed } from "./errors.js";
import { type ExternalKey, SecretKey, usable } from "./keys.js";
import type { Sender } from "./protocol.js";
import type { Identity } from "./signer.js";

let outboxes = 0;

/**
 * One sender's stored requests, for `Client.submitOnce`. Threads, processes, the command and the other SDKs may share the folder.
 *
 * Only the folder knows the requests that have no entry yet, so it should be as durable as your own records.
 */
export class Outbox {
  readonly folder: string;
  readonly sender: Sender;
  /** @internal The core asks for an external key's signatures under this number. */
  readonly number = outboxes++;
  /** @internal */
  readonly externalKey?: ExternalKey;
  readonly #named: object;

  constructor({ folder, network, key, sender }: Identity & { folder: string }) {
    if (typeof folder !== "string") throw new Malformed("an outbox needs the path of its `folder`");
    usable(key);
    this.folder = resolve(folder);
    this.sender = sender;
    this.externalKey = key instanceof SecretKey ? undefined : key;
    const named =
      key instanceof SecretKey
        ? { seed: key.apply("seed") }
        : { host: { number: this.number, public: key.publicKey } };
    this.#named = { folder: this.folder, network, sender, key: named };
  }

  /** @internal How a call names it. That may hold the secret key. */
  get named(): object {
    return this.#named;
  }
}
