// Making and reading the values that operations have.

import type { Currency, Directory, Posting, SettlementAccount } from "./answers.js";
import { Malformed, NotFound } from "./errors.js";
import { compute } from "./native.js";
import type { PaymentId, Reference } from "./protocol.js";

/** A hold's `seconds`, for one that lasts until its request's own deadline. */
export const UNTIL_DEADLINE = 0;

/** A reference that follows from an idempotency key, so that a rerun builds the same operation. */
export function referenceOf(idempotencyKey: string): Reference {
  return compute({ referenceOf: idempotencyKey });
}

/** Reads an account's number, or its printed form with check digits, like `EP95-1`. */
export function parseAccount(text: string): bigint {
  return compute({ parseAccount: text });
}

export function printAccount(account: bigint): string {
  return compute({ printAccount: account });
}

/** Turns an amount like `"2.50"` into minor units. It refuses one with too many decimals. */
export function minorUnits(
  amount: string,
  { currency, decimals }: Pick<Currency, "currency" | "decimals">,
): bigint {
  return compute({ minorUnits: { currency, decimals, amount } });
}

/** Turns minor units into an amount like `"2.50"`. */
export function majorUnits(amount: bigint, { decimals }: Pick<Currency, "decimals">): string {
  return compute({ majorUnits: { decimals, amount } });
}

/** The id of a statement's line or a feed's item, which is what a `return` names. */
export function paymentIdOf({ position, movement }: Posting): PaymentId {
  return { position, index: movement.index };
}

/** The member that has or sponsors a BIC. One of 8 characters gets `XXX` added. */
export function memberWith(directory: Directory, bic: string): number {
  return reach(directory, bic)[0];
}

/** The account at which the bank with that BIC is paid in a currency. */
export function accountOf(directory: Directory, bic: string, currency: string): bigint {
  const [member, accounts] = reach(directory, bic);
  if (directory.removed.includes(member)) throw new NotFound(`${bic} has been removed, and cannot be paid`);
  const listed = accounts.find((each) => each.currency === currency);
  if (!listed) throw new NotFound(`${bic} has listed no settlement account in ${currency}`);
  return listed.account;
}

function reach({ members, scheme }: Directory, bic: string): [number, SettlementAccount[]] {
  if (!/^[a-z0-9]{8}([a-z0-9]{3})?$/i.test(bic))
    throw new Malformed(`\`${bic}\` is not a BIC, like BANKDEFF`);
  const whole = bic.toUpperCase().padEnd(11, "X");
  const member = members.findIndex((each) => each.bic === whole);
  if (member >= 0) return [member, members[member].accounts];
  const participant = scheme.participants.find((each) => each.bic === whole);
  if (!participant) throw new NotFound(`no member has the BIC ${bic}`);
  return [participant.sponsor, participant.accounts];
}
