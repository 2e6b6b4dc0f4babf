// The calls that a program makes. The Rust client verifies each answer before it is returned.

import { setTimeout as sleep } from "node:timers/promises";
import type {
  Account,
  Balance,
  BusinessDay,
  Currency,
  Directory,
  FeedPage,
  Limits,
  Listing,
  ProvedStatement,
  Sequences,
  StatementPage,
  Waiting,
} from "./answers.js";
import { type CallOptions, Connection } from "./connection.js";
import { Malformed, OutcomeUnknown } from "./errors.js";
import { inMicroseconds, onlyKnown } from "./json.js";
import type { Outbox } from "./outbox.js";
import type { Profile } from "./profile.js";
import type { Entry, Hex, Operation, PaymentId, Reference, Sender, Time } from "./protocol.js";
import type { Receipt } from "./receipt.js";
import { SignedRequest } from "./request.js";
import { textDigestOf } from "./sealing.js";
import type { SignOptions } from "./signer.js";

export type StatementOptions = CallOptions & {
  /** The first position. The default is 1. */
  from?: bigint;
  /** The most entries whose lines the page has. */
  limit?: number;
  /** Only the transfers with this reference. */
  reference?: Reference;
};

export type PeriodOptions = CallOptions & {
  /** An earlier statement's `mark`. Without one, the account's whole history is read. */
  mark?: string;
  /** Leaves out the lines before this time. The mark must be earlier. */
  since?: Time;
  /** Leaves out the lines from this time on. It must have passed. */
  until?: Time;
};

export type FollowOptions = Pick<CallOptions, "signal">;

/** How long `followFeed` rests after a page with nothing new, in milliseconds. */
const FEED_REST = 100;

/** The native module holds each connection, and so would keep an abandoned client's threads for ever. */
const abandoned = new FinalizationRegistry((connection: Connection) => connection.abandon());

/**
 * Believes no validator: all that it returns as fact was verified by its light client.
 *
 * It prefers its first endpoint, and uses the others while that one fails. Any number of calls may run at once.
 */
export class Client {
  /** The network's id, which signers, outboxes and seals take. */
  readonly network: Hex;
  readonly #connection: Connection;

  private constructor(connection: Connection, network: Hex) {
    this.network = network;
    this.#connection = connection;
    abandoned.register(this, connection);
  }

  static async connect(profile: Profile, options?: CallOptions): Promise<Client> {
    if (typeof profile !== "object" || !profile) throw new Malformed("give a profile, as `readProfile` does");
    const [{ client: _client, key: _key, ...open }, connection] = [profile, new Connection()];
    try {
      return new Client(connection, await connection.call({ open }, options));
    } catch (error) {
      await connection.close();
      throw error;
    }
  }

  /**
   * Sends the request, again and elsewhere if need be, until it holds a verified receipt.
   *
   * A request that already has its entry gets the receipt of that entry. Requests leave in the order of the calls.
   */
  submit(request: SignedRequest, options?: CallOptions): Promise<Receipt> {
    if (request instanceof SignedRequest) return this.#call({ submit: request.hex }, options);
    return Promise.reject(
      new Malformed("give a SignedRequest, which a Signer's promise or `SignedRequest.from` has"),
    );
  }

  /**
   * Has the operation executed once, however often this is called with the same key.
   *
   * Every call must give the same operation, so take its reference from `referenceOf` or your records. After any error it is
   * safe to call again. A refusal by the ledger is as final as a payment: to try again, use a new key. So is `CalledOff`.
   * Of `until`, the first call's counts.
   */
  async submitOnce(
    outbox: Outbox,
    idempotencyKey: string,
    operation: Operation,
    options: CallOptions & SignOptions = {},
  ): Promise<Receipt> {
    const { until, ...rest } = onlyKnown(options, "timeout", "signal", "until");
    const order = {
      outbox: outbox.named,
      idempotencyKey,
      operation,
      textDigest: textDigestOf(operation),
      until: inMicroseconds(until),
    };
    return this.#connection.call({ submitOnce: order }, rest, outbox);
  }

  /** That of whatever request used the sequence. Null if several validators know of none, which does not prove that there will be none. */
  receipt(sender: Sender, sequence: bigint, options?: CallOptions): Promise<Receipt | null> {
    return this.#call({ receipt: { sender, sequence } }, options);
  }

  /** Checks a stored receipt's `bytes` against this client's trust, with no call to the network, and gives its entry. */
  verify(receipt: Uint8Array): Promise<Entry> {
    return this.#connection.verify(receipt);
  }

  /** A proved reading, no older than anything that this client had verified when it was called. */
  balance(account: bigint, options?: CallOptions): Promise<Balance> {
    return this.#call({ balance: account }, options);
  }

  /** The same for each of many accounts, in their order. Each reading has a position of its own. */
  balances(accounts: readonly bigint[], options?: CallOptions): Promise<Balance[]> {
    return this.#call({ balances: accounts }, options);
  }

  /** The sequences that a sender has used, with proof. */
  sequences(sender: Sender, options?: CallOptions): Promise<Sequences> {
    return this.#call({ sequences: sender }, options);
  }

  /** Each member's BIC, settlement accounts and encryption keys, with proof. */
  directory(options?: CallOptions): Promise<Directory> {
    return this.#call("directory", options);
  }

  /** The member whose client this is, with proof. */
  memberOf(client: number, options?: CallOptions): Promise<number> {
    return this.#call({ memberOf: client }, options);
  }

  /** Every currency, with its proved supply. Decimals never change, and may be kept. */
  currencies(options?: CallOptions): Promise<Listing<Currency>> {
    return this.#call("currencies", options);
  }

  /** The business day that a time is in, with proof. The credential must be one that may read all. */
  async businessDay(time: Time, options?: CallOptions): Promise<BusinessDay> {
    return this.#call({ businessDay: inMicroseconds(time) }, options);
  }

  /** A page of a client's accounts from that number on, which is empty if there are no more. It is proved that none is left out. */
  accounts(
    owner: number,
    from = 0n,
    options?: CallOptions,
  ): Promise<Listing<{ number: bigint; account: Account }>> {
    return this.#call({ accounts: { owner, from } }, options);
  }

  /** An account's allowances, approval rule and treasury, with proof that none is left out. */
  limits(account: bigint, options?: CallOptions): Promise<Limits> {
    return this.#call({ limits: account }, options);
  }

  /** The queued payments that would debit an account, with the same proof. */
  queued(account: bigint, options?: CallOptions): Promise<Listing<Waiting>> {
    return this.#call({ queued: account }, options);
  }

  /** The request that has a payment's reason code and sealed details. The ledger's own entries have none. */
  async requestOf(payment: PaymentId, options?: CallOptions): Promise<SignedRequest | null> {
    const found = await this.#call<Hex | null>({ requestOf: payment }, options);
    return found === null ? null : new SignedRequest(found);
  }

  /** What a payee submits before it first returns a payment. If the ledger refuses it, call this again and submit that. */
  paymentProof(payment: PaymentId, options?: CallOptions): Promise<Operation> {
    return this.#call({ paymentProof: payment }, options);
  }

  /** A page of what moved the account's money. Some endpoint must keep statements. */
  async statement(account: bigint, options: StatementOptions = {}): Promise<StatementPage> {
    const {
      from = 1n,
      limit = 0,
      reference,
      ...rest
    } = onlyKnown(options, "timeout", "signal", "from", "limit", "reference");
    return this.#call({ statement: { account, from, limit, reference } }, rest);
  }

  /** All of an account's lines in a period, with proof that none is missing, and of every balance. */
  async provedStatement(account: bigint, options: PeriodOptions = {}): Promise<ProvedStatement> {
    const { mark, since, until, ...rest } = onlyKnown(options, "timeout", "signal", "mark", "since", "until");
    const period = { since: inMicroseconds(since), until: inMicroseconds(until) };
    return this.#call({ provedStatement: { account, mark, ...period } }, rest);
  }

  /** The entries that moved the account's money under that reference. That none is left out is one node's word. */
  search(account: bigint, reference: Reference, options?: CallOptions): Promise<Listing<Entry>> {
    return this.#call({ search: { account, reference } }, options);
  }

  /** At least one verified entry from that position on, and at most `limit` if that is given. */
  async log(from: bigint, options: CallOptions & { limit?: number } = {}): Promise<Entry[]> {
    const { limit = 0, ...rest } = onlyKnown(options, "timeout", "signal", "limit");
    if (from < 1n) throw new Malformed("the first entry is at position 1");
    return this.#call({ log: { from, limit } }, rest);
  }

  /** Every verified entry from that position on, with no gaps and no end. It waits out any silence. */
  async *followLog(from: bigint, options: FollowOptions = {}): AsyncGenerator<Entry, never> {
    const { signal } = onlyKnown(options, "signal");
    for (let next = from; ;) {
      for (const entry of await this.#patiently(() => this.log(next, { signal }), signal)) {
        signal?.throwIfAborted();
        next = entry.position + 1n;
        yield entry;
      }
    }
  }

  /** The next payments and holds of a client's accounts from that position on, of which there may be none yet. */
  feed(owner: number, from = 1n, options?: CallOptions): Promise<FeedPage> {
    return this.#call({ feed: { owner, from } }, options);
  }

  /** Every page of that feed that has items, with no end. All the items of one entry come together. */
  async *followFeed(owner: number, from = 1n, options: FollowOptions = {}): AsyncGenerator<FeedPage, never> {
    const { signal } = onlyKnown(options, "signal");
    for (let next = from; ;) {
      const page = await this.#patiently(() => this.feed(owner, next, { signal }), signal);
      next = page.next;
      if (page.items.length > 0) yield page;
      else await sleep(FEED_REST);
    }
  }

  /** What one validator says of itself, with no proof, as the JSON of `docs/reference/api.md`. */
  async status(options?: CallOptions): Promise<Record<string, unknown>> {
    return JSON.parse(await this.#call("status", options));
  }

  /** Calls that are open fail with `OutcomeUnknown`, and so do later ones. */
  close(): Promise<void> {
    return this.#connection.close();
  }

  /** @internal Makes the Rust client panic, in a development build. */
  panic(): Promise<never> {
    return this.#call("panic");
  }

  #call<T>(asked: string | object, options?: CallOptions): Promise<T> {
    return this.#connection.call(asked, options);
  }

  /** A log with nothing new looks just like one that is out of reach, so a follower asks again. */
  async #patiently<T>(read: () => Promise<T>, signal?: AbortSignal): Promise<T> {
    for (;;) {
      try {
        return await read();
      } catch (error) {
        if (!(error instanceof OutcomeUnknown) || this.#connection.hasEnded || signal?.aborted) throw error;
      }
    }
  }
}
