import { bytesOf, hex } from "./json.js";
import { compute } from "./native.js";
import type { Hex, RequestFields } from "./protocol.js";

/** A request, as the bytes that were signed. */
export class SignedRequest {
  /** @internal */
  readonly hex: Hex;

  /** @internal */
  constructor(encoded: Hex) {
    this.hex = encoded;
  }

  /** Reads stored `bytes`. It checks their form, and not their signature. */
  static from(bytes: Uint8Array): SignedRequest {
    const encoded = hex(bytes);
    compute({ readRequest: encoded });
    return new SignedRequest(encoded);
  }

  /** Store these before you submit the request. */
  get bytes(): Uint8Array {
    return bytesOf(this.hex);
  }

  /** What it says. */
  get fields(): RequestFields {
    return compute({ readRequest: this.hex });
  }
}
