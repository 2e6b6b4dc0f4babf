// What a client's reads give. `crates/binding-node/src/shown.rs` makes them.

import type {
  ApiEndpoint,
  ApprovalRule,
  Caps,
  CutoffChange,
  Freeze,
  Hex,
  Hold,
  Movement,
  Overseer,
  QueuedPayment,
  Time,
} from "./protocol.js";

/** A proved point of the log. */
export type AsOf = { epoch: bigint; position: bigint };

/** A list, and a proved point of the log that none of it is older than. */
export type Listing<T> = AsOf & { items: T[] };

export type Account = {
  /** It does not include what is `held`. */
  balance: bigint;
  held: bigint;
  owner: number;
  currency: string;
  postings: bigint;
  /** All that is stopped, by its bank or by the governors. */
  frozen: Freeze;
  closed: boolean;
  needsApproval?: true;
  isCapped?: true;
};

/** An account as it stood after the entry at `position`. */
export type Balance = AsOf & {
  /** Null if it is proved that there is no such account. */
  account: Account | null;
  frozenByBank: Freeze;
  frozenByGovernors: Freeze;
  time: Time;
};

/** A sender's lowest unused sequence, and the one above the highest that it has used. */
export type Sequences = { floor: bigint; next: bigint };

export type Currency = {
  currency: string;
  decimals: number;
  issuer: number | null;
  supply: bigint;
  revision: number;
};

/** A business day's date, like `2027-01-31`. It runs from `since`, and ends just before `until`. */
export type BusinessDay = { date: string; since: Time; until: Time };

/** Who may pay from an account besides its owner, and which of its payments need a second key. */
export type Limits = AsOf & {
  allowances: { client: number; caps: Caps; spentToday: bigint }[];
  approval: ApprovalRule | null;
  treasury: number | null;
};

/** A payment in the queue. `set` names the deal of which it is a leg. */
export type Waiting = { payment: QueuedPayment; expires: Time; set: Hex | null; copies: number };

/** One movement of money, as the holder of one account sees it. `change` is negative for a debit. */
export type Posting = AsOf & { time: Time; movement: Movement; change: bigint };

/** `balance` is the one afterwards. It is proved only in a `ProvedStatement`. */
export type Line = Posting & { balance: bigint };

/** Each line is proved. That none is left out is one node's word, which had read the log `through` there. */
export type StatementPage = { lines: Line[]; through: bigint; next: bigint | null; epoch: bigint };

/** The lines, their completeness and every balance are proved. */
export type ProvedStatement = {
  opening: bigint;
  lines: Line[];
  closing: bigint;
  /** Where it ends. Keep it, and the next statement has to read only what came after. */
  mark: string;
  /** The mark where it begins. */
  start: string;
  /** No line that is missing here can have this time or an earlier one. */
  time: Time;
  epoch: bigint;
};

/** `incomingHold` is a hold that the entry placed, and that this account may accept. */
export type FeedItem = Posting & { account: bigint; incomingHold: Hold | null };

/** It is proved that no item is left out. Store `next` together with what you did about the items. */
export type FeedPage = AsOf & { items: FeedItem[]; next: bigint };

export type SettlementAccount = { currency: string; account: bigint };

export type MemberListing = {
  bic: string | null;
  encryptionKeys: Hex[];
  accounts: SettlementAccount[];
  endpoints: ApiEndpoint[];
  formerBics: { bic: string | null; until: bigint }[];
};

/** What the governors have set for payments between banks, and which banks take them. */
export type Scheme = {
  cutoffs: CutoffChange[];
  timeLimit: number | null;
  largestAmounts: { currency: string; amount: bigint; holdsOnly: boolean }[];
  participants: {
    bic: string;
    name: string;
    sponsor: number;
    accounts: SettlementAccount[];
    signedOff: boolean;
  }[];
  assignments: { account: bigint; bic: string; since: bigint; until: bigint | null }[];
  signedOff: number[];
};

export type Directory = {
  overseer: Overseer | null;
  /** By number. Later members have listed nothing. */
  members: MemberListing[];
  /** The members that other banks cannot pay. */
  removed: number[];
  scheme: Scheme;
};
