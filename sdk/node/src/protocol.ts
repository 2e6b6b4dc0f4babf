// The protocol's values, as `docs/reference/formats.md` describes them and `epochal --json` prints them, with names in camel case.
//
// These are only types: the Rust inside reads and writes each value. `tests/types.test.ts` holds them to what that does.
// Whatever has 64 bits is a bigint. Amounts are in minor units. A field with `?` may be left out, and comes back as null.

/** Bytes, in hexadecimal. */
export type Hex = string;
/** Microseconds since 1970. */
export type Time = bigint;
/** 16 bytes that the payer chooses, in hexadecimal. `referenceOf` makes one. */
export type Reference = string;

/** In whose name a request is signed. */
export type Sender =
  { client: number } | { operator: number } | { governor: number } | { node: number } | { recovery: number };

export type Transfer = { from: bigint; to: bigint; amount: bigint; reference: Reference };
export type CounterTransfer = { from: bigint; to: bigint; amount: bigint };
/** Both legs of a hold that has a counter-transfer. Take them from your own record of the deal. */
export type Exchange = { to: bigint; amount: bigint; counter: CounterTransfer };
export type Hold = { id: bigint; transfer: Transfer; counter: CounterTransfer | null; expires: Time };
/** An entry's position, and the `index` of one of its movements. */
export type PaymentId = { position: bigint; index: number };
export type QueuedPayment = { position: bigint; transfer: Transfer };
export type Freeze = { debits: boolean; credits: boolean };
export type Caps = { perPayment: bigint; perDay: bigint };
export type ApprovalRule = { approver: number; above: bigint };
export type VotingKey = { bls: Hex; ed25519: Hex };
export type ProvedKey = { key: Hex; proof: Hex };
export type ApiEndpoint = { url: string; certificates?: { der: Hex }[] };
export type AccessRole = { pay: { client: number } } | "member" | "overseer";
export type Overseer = { name: string; credentials?: Hex[]; encryptionKey: Hex };
export type Quota = { clients: bigint; accounts: bigint; windows: bigint; holds: bigint };
export type Endorsement = {
  cosigner: Hex;
  signature: Hex;
  introduction?: { key: VotingKey; proof: Hex } | null;
};
export type RollCallAnswer = { epoch: bigint; key: VotingKey; possession: Hex; newestVersion: number };

export type Sealed = {
  recipients: { key: Hex; encapsulated: Hex; wrapped: Hex }[];
  commitment: Hex;
  ciphertext: Hex;
  /** `seal` sets it, and it is never sent. An outbox tells by it whether two seals hold the same text. */
  textDigest?: Hex;
};
export type Details = { reason?: string | null; sealed?: Sealed | null };

export type ClockChange = { month: number; week: number; weekday: number; seconds: number };
export type TimeZone = {
  name: string;
  offset: number;
  summer?: { offset: number; begins: ClockChange; ends: ClockChange } | null;
};
/** `from` is a date, like `2027-01-31`. */
export type CutoffChange = { from: string; cutoff: { seconds: number; zone: TimeZone } };

export type Operation = "void" | ClientOperation | OperatorOperation | { approve: Motion } | NodeOperation;

export type ClientOperation =
  | { transfers: { allOrNothing: boolean; transfers: Transfer[] } }
  | { openAccount: { currency: string } }
  | { closeAccount: { account: bigint } }
  | { issue: { to: bigint; amount: bigint; reference: Reference } }
  | { redeem: { from: bigint; amount: bigint; reference: Reference } }
  | { hold: { transfer: Transfer; counter?: CounterTransfer | null; seconds: number } }
  | { accept: { hold: bigint; exchange?: Exchange | null } }
  | { reject: { hold: bigint } }
  | { return: { transfer: Transfer; original: PaymentId } }
  | { detailed: { details: Details; operation: Operation } }
  | { message: { from: bigint; to: bigint; reference: Reference } }
  | { provePayment: { index: number; entry: Hex; proof: { before: Hex[]; after: Hex[] } } }
  | { setAllowance: { account: bigint; client: number; caps?: Caps | null } }
  | { approvePayment: { spender: number; transfer: Transfer; seconds: number } }
  | { queue: { transfer: Transfer; seconds: number; others: Transfer[] } }
  | { unqueue: { position: bigint } }
  | { settleNet: { payments: QueuedPayment[] } }
  | "fence";

export type OperatorOperation =
  | { registerClient: { key: Hex } }
  | { rotateClient: { client: number; key: Hex } }
  | { revokeClient: { client: number } }
  | { setStake: { stake: bigint; account: bigint } }
  | "leave"
  | { withdraw: { account: bigint } }
  | { setAddress: { address: string } }
  | { rotateOperatorKey: ProvedKey }
  | { rotateNodeKey: ProvedKey }
  | { addObserver: ProvedKey }
  | { removeObserver: { key: Hex } }
  | { freezeAccount: { account: bigint; freeze: Freeze } }
  | { setRecoveryKey: ProvedKey }
  | { recoverOperatorKey: ProvedKey }
  | "cancel_key_change"
  | { setEndpoints: { endpoints: ApiEndpoint[] } }
  | { setSettlementAccounts: { accounts: bigint[] } }
  | { setEncryptionKey: { key: Hex } }
  | { setCredential: { credential: { key: Hex; role: AccessRole; expires?: Time | null } } }
  | { revokeCredential: { key: Hex } }
  | { setTreasury: { client?: number | null } }
  | { requireApproval: { account: bigint; rule?: ApprovalRule | null } }
  | { nameCosigner: { nodeKey: Hex; cosigner: Hex } }
  | { setParticipantAccounts: { bic: string; accounts: bigint[] } }
  | { setSignedOff: { participant?: string | null; signedOff: boolean } };

/** What validators send. A program only meets these in the log. */
export type NodeOperation =
  | { answer: RollCallAnswer }
  | { cosignedAnswer: RollCallAnswer & { endorsement: Endorsement } }
  | { close: { epoch: bigint } }
  | { holdHistory: { epoch: bigint; through: bigint; revision: bigint } }
  | { accuse: string }
  | { vouchArchives: { epoch: bigint; revision: bigint } }
  | { requestRekey: { epoch: bigint } };

export type Applicant = { name: string; operatorKey: Hex; operatorProof: Hex };
export type RuleChange = {
  epochSeconds?: bigint | null;
  trustingSeconds?: bigint | null;
  unbondingSeconds?: bigint | null;
  minStake?: bigint | null;
  quota?: Quota | null;
};

/** What a governor approves. */
export type Motion =
  | { admit: Applicant & { nodeKey: Hex; nodeProof: Hex; address: string; ceiling?: bigint | null } }
  | { admitWithoutNode: Applicant }
  | { remove: { member: number } }
  | { earlyClose: { call: bigint } }
  | { replaceGovernor: ProvedKey & { governor: number } }
  | { setCeiling: { member: number; ceiling: bigint } }
  | { setQuota: { member: number; quota: Quota } }
  | { allowVersion: { version: number } }
  | { setCurrency: { currency: string; decimals: number; issuer?: number | null } }
  | { freezeMember: { member: number; freeze: Freeze } }
  | { setRules: RuleChange }
  | { upholdKeyChange: { member: number; replaces: "operator" | "recovery"; key: Hex } }
  | { addArchive: { location: string } }
  | { dropArchive: { location: string } }
  | { waiveHistory: { first: bigint; last: bigint } }
  | { cancelJoin: { member: number } }
  | { evict: { member: number } }
  | { acquit: { member: number } }
  | { waiveCheckpoints: { before: bigint } }
  | { setBic: { member: number; bic?: string | null } }
  | { setOverseer: { overseer?: Overseer | null } }
  | { setSpareStake: { stake: bigint } }
  | { setTerm: { seconds: number } }
  | { setCutoff: CutoffChange }
  | { setTimeLimit: { seconds?: number | null } }
  | { setLargestAmount: { currency: string; amount?: bigint | null; holdsOnly: boolean } }
  | { addParticipant: { sponsor: number; bic: string; name: string } }
  | { dropParticipant: { bic: string } };

/** What the ledger made of a request. A batch's refusals come with the index of their transfer. */
export type Outcome =
  | "done"
  | { created: bigint }
  | { approvals: number }
  | { refused: Refusal }
  | { batchRefused: [number, Refusal] }
  | { partlyRefused: [number, Refusal][] }
  | { moved: bigint }
  | { held: { hold: bigint; expires: Time } }
  | { resolved: Hold }
  | { scheduled: { due: Time } }
  | "pinned"
  | { fenced: { floor: bigint; used: [number, bigint][] } }
  | { repeated: { first: bigint } };

export type Refusal =
  | "insufficient_funds"
  | "unknown_account"
  | "not_owner"
  | "currency_mismatch"
  | "overflow"
  | "unknown_client"
  | "unknown_member"
  | "unknown_observer"
  | "key_in_use"
  | "stake_too_small"
  | "not_seated"
  | "evicted"
  | "nothing_to_withdraw"
  | "not_absent"
  | "already_approved"
  | "too_many"
  | "unknown_governor"
  | "stake_above_ceiling"
  | "quota_exceeded"
  | "version_too_old"
  | "late"
  | "unknown_currency"
  | "not_issuer"
  | "no_issuer"
  | "decimals_fixed"
  | "unknown_hold"
  | "not_payee"
  | "hold_resolved"
  | "hold_expired"
  | "terms_differ"
  | "debits_frozen"
  | "credits_frozen"
  | "account_closed"
  | "not_empty"
  | "unknown_payment"
  | "not_due"
  | "disputed"
  | "no_key_change"
  | "invalid_rules"
  | "weak_key"
  | "key_not_proved"
  | "out_of_bounds"
  | "not_accused"
  | "bond_frozen"
  | "invalid_listing"
  | "unknown_credential"
  | "role_reserved"
  | "bic_in_use"
  | "wrong_recipients"
  | "not_proved"
  | "too_old"
  | "return_too_large"
  | "above_payment_cap"
  | "above_daily_cap"
  | "not_approved"
  | "not_approver"
  | "not_queued"
  | "payee_removed"
  | "payee_backlog"
  | "hold_too_long"
  | "behind"
  | "keys_moved"
  | "too_many_key_books"
  | "above_largest_amount"
  | "payee_signed_off"
  | "invalid_cutoff"
  | "unknown_participant"
  | "account_listed"
  | "no_node";

/** What a request says. Its `operation` is given without its `details`. */
export type RequestFields = {
  sender: Sender;
  sequence: bigint;
  key: Hex;
  operation: Operation;
  details?: Details;
  endorsement?: Endorsement;
  deadline?: Time;
};

export type Seat = { member: number; stake: bigint; votingKey: VotingKey; nodeKey: Hex; address: string };

export type Content =
  | { request: { request: RequestFields; outcome: Outcome } }
  | "roll_call"
  | { close: { next: Seat[]; nextVersion: number } }
  | { expired: Hold }
  | { dayEnd: { cutoff: Time } }
  | "disaster_recovery";

export type MovementKind =
  | "transfer"
  | "return"
  | "issue"
  | "redeem"
  | "hold"
  | "accept"
  | "reject"
  | "expire"
  | "bond"
  | "withdraw"
  | "message"
  | "net_credit"
  | "net_debit";

/** One movement of money. A field is null where it does not apply. */
export type Movement = {
  kind: MovementKind;
  from: bigint | null;
  to: bigint | null;
  amount: bigint;
  reference: Reference | null;
  hold: bigint | null;
  original: PaymentId | null;
  index: number;
};

/** One entry of the log. */
export type Entry = {
  position: bigint;
  epoch: bigint;
  time: Time;
  content: Content;
  /** False if the ledger refused its request or any part of that, or had `repeated` or `pinned` as the outcome. */
  ok: boolean;
  /** All the money that it moved. */
  movements: Movement[];
  holdPlaced: Hold | null;
};
