// What src/page answers. Amounts are decimal strings in major units.

export interface Row {
  id: string;
  kind: string;
  time: string | null;
  expires: string | null;
  account: string;
  is_incoming: boolean;
  other: string | null;
  bic: string | null;
  amount: string;
  currency: string;
  reference: string | null;
  reason: string | null;
  note: string;
}

export interface Account {
  account: string;
  currency: string;
  available: string;
  held: string;
  frozen: { debits: boolean; credits: boolean };
  allowances: { client: number; per_payment: string | null; per_day: string | null; spent: string }[];
  treasury: number | null;
  approval: { client: number; above: string } | null;
}

export interface Position {
  currency: string;
  available: string;
  held: string;
  booked: string;
  offered: string;
}

/** The first rows of a list, and how many it has in all. */
export interface Part<T> {
  /** It is null if the list cannot be read, and `unknown` then says why. */
  count: number | null;
  rows: T[];
  unknown?: string;
}

export interface Overview {
  bank: { name: string | null; bic: string | null; signed_off: boolean };
  caller: string;
  position: number | null;
  positions: Position[];
  accounts: Part<Account>;
  holds: Part<Row>;
  queued: Part<Row>;
}

export interface Slot {
  start: number;
  received: string;
  sent: string;
}

export interface Flows {
  is_complete: boolean;
  /** When the business day began, in seconds since 1970. */
  since: number;
  /** The business day. Its zone is now `offset` seconds ahead of UTC. */
  day: { date: string; cutoff: string; zone: string; offset: number };
  slot_seconds: number;
  currencies: Record<
    string,
    | { received: string; sent: string; net: string; funded: string; payments: number; slots: Slot[] }
    | undefined
  >;
}

/** A line of a statement, as the JSON API gives it. */
export interface Line {
  id: string;
  time: string;
  kind: string;
  from?: string;
  to?: string;
  reference?: string;
  amount: string;
  change: string;
  balance: string;
  currency: string;
}

export interface Statement {
  day?: { pages: number };
  lines: Line[];
}

export interface Found {
  rows: Row[];
  is_complete: boolean;
}
