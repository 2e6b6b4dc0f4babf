// Why a call has no verified answer. The README's table says what to do about each.

import type { Receipt } from "./receipt.js";
import type { SignedRequest } from "./request.js";

/** The base of every error that this package throws. */
export class EpochalError extends Error {
  constructor(message: string, options?: ErrorOptions) {
    super(message, options);
    this.name = new.target.name;
  }
}

/** The time ran out, or the client ended. A request may yet get its entry: resend the same, and sign nothing anew. */
export class OutcomeUnknown extends EpochalError {}

/** Not final: several validators, or the only endpoint, would not take the call. The request may yet get an entry. */
export class Declined extends EpochalError {
  /** A problem's code in `docs/reference/api.md`, or `UNAUTHENTICATED`, `CERTIFICATE_REJECTED` or `WRONG_SCHEME`. */
  declare readonly code: string;
}

/** Final: these bytes will never get an entry, since another request got their sequence. */
export class SequenceTaken extends EpochalError {
  /** That of the other request. */
  declare readonly receipt: Receipt;
}

/** Final: a void got the request's sequence. Do not sign it again. */
export class CalledOff extends EpochalError {
  /** That of the void. */
  declare readonly receipt: Receipt;
}

/** The idempotency key was used for another operation. That one may settle, and this one is not done. */
export class KeyReused extends EpochalError {
  /** The earlier one. */
  declare readonly request: SignedRequest;
}

/** A key could not be opened, or could not sign. No sequence was used. */
export class KeyUnusable extends EpochalError {}

/** Details cannot be sealed to those banks, or do not open with that key. */
export class SealError extends EpochalError {}

/** No ledger could accept it, or a value or a setting cannot be used. */
export class Malformed extends EpochalError {}

/** There is no such account, or the directory lists no such bank. */
export class NotFound extends EpochalError {}

/** A file cannot be used. A request may have been sent, so make the same call again once it can. */
export class DiskError extends EpochalError {
  /** The system's name for the error, such as `ENOENT`, if it has one. */
  declare readonly code?: string;
}

/** A signature or a proof does not hold. */
export class Invalid extends EpochalError {}

/** The light client would not accept something. */
export class TrustError extends EpochalError {}

/** The latest checkpoint is older than the trusting period. Every call fails until trust is renewed. */
export class Expired extends TrustError {}

/** One committee certified two checkpoints. The trust file has the evidence, and every call fails until trust is renewed. */
export class Conflict extends TrustError {}

/** The trust file was renewed to a checkpoint that this client does not hold. Connect again. */
export class Renewed extends TrustError {}
