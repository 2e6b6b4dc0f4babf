import { KeyUnusable, Malformed } from "./errors.js";
import { bytesOf, hex, inMicroseconds, onlyKnown } from "./json.js";
import { type ExternalKey, SecretKey, type SigningKey, usable, whyNotSigned } from "./keys.js";
import { compute } from "./native.js";
import type { Hex, Operation, Sender, Time, Transfer } from "./protocol.js";
import { SignedRequest } from "./request.js";

/** Who signs, and for which network. */
export type Identity = { network: Hex; key: SigningKey; sender: Sender };

export type SignOptions = {
  /** The request's own deadline. From then on the ledger can only refuse it, but it must still be submitted. */
  until?: Time;
};

/**
 * Signs one sender's requests, each under the next sequence, in the order of the calls.
 *
 * There must be only one for a sender. Whatever it signs must be submitted or voided, since a gap ends up blocking the sender.
 * No other signer makes the same bytes, even for the same operation and sequence. So to resend a request, store its bytes.
 */
export class Signer {
  readonly sender: Sender;
  readonly #network: Hex;
  readonly #key: SigningKey;
  readonly #hedged?: SecretKey;
  #next: bigint;
  /** An external key signs one request at a time, so that a failure leaves no gap. */
  #turn: Promise<unknown> = Promise.resolve();

  /** `next` is one above the highest sequence in your own store of requests or, if you keep none, what `Client.sequences` says. */
  constructor({ network, key, sender, next }: Identity & { next: bigint }) {
    if (typeof next !== "bigint") throw new Malformed("the next sequence must be a bigint");
    this.sender = sender;
    this.#network = network;
    this.#key = usable(key);
    this.#hedged = key instanceof SecretKey ? key.hedged() : undefined;
    this.#next = next;
  }

  get next(): bigint {
    return this.#next;
  }

  /** An operation that no ledger could accept uses no sequence, and nor does a key that fails. */
  async sign(operation: Operation, options: SignOptions = {}): Promise<SignedRequest> {
    const until = inMicroseconds(onlyKnown(options, "until").until);
    if (this.#hedged) {
      const signed = this.#hedged.apply({ signRequest: this.#unsigned(this.#next, operation, until) });
      this.#next++;
      return new SignedRequest(signed);
    }
    // The caller may change its object while this waits.
    const copy = compute<Operation>({ readOperation: operation });
    const signing = this.#turn.then(async () => {
      const signed = await this.#signOutside(this.#unsigned(this.#next, copy, until), true);
      this.#next++;
      return signed;
    });
    this.#turn = signing.catch(() => {});
    return signing;
  }

  transfer(transfer: Transfer, options?: SignOptions): Promise<SignedRequest> {
    return this.sign({ transfers: { allOrNothing: false, transfers: [transfer] } }, options);
  }

  /** Fills a gap, or races a request that is in doubt: the receipt shows which got the sequence. */
  async void(sequence: bigint): Promise<SignedRequest> {
    const request = this.#unsigned(sequence, "void");
    if (this.#key instanceof SecretKey) return new SignedRequest(this.#key.apply({ signRequest: request }));
    return this.#signOutside(request, false);
  }

  #unsigned(sequence: bigint, operation: Operation, until?: Time): object {
    return { network: this.#network, sender: this.sender, sequence, operation, until };
  }

  async #signOutside(request: object, randomised: boolean): Promise<SignedRequest> {
    const [key, message] = [
      this.#key as ExternalKey,
      compute<Hex>({ messageToSign: { request, randomised } }),
    ];
    let signature: Hex;
    try {
      signature = hex(await key.sign(bytesOf(message)));
    } catch (cause) {
      throw new KeyUnusable(`the key could not sign: ${whyNotSigned(cause)}`, { cause });
    }
    const parts = { network: this.#network, key: key.publicKey, message, signature };
    return new SignedRequest(compute({ assemble: parts }));
  }
}
