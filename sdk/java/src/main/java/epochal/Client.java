package epochal;

import static epochal.MalformedException.require;

import epochal.codec.Bytes;
import epochal.core.Answer;
import epochal.core.Call;
import epochal.core.Core;
import epochal.core.Message;
import epochal.core.Method;
import epochal.core.NativeObject;
import epochal.ledger.Account;
import epochal.ledger.CurrencyStatus;
import epochal.ledger.Entry;
import epochal.ledger.Operation;
import epochal.ledger.PaymentId;
import epochal.ledger.Request;
import epochal.ledger.Sender;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A client of one network. It believes no validator: all that it returns as fact, it has verified.
 *
 * <p>It prefers its first endpoint, and uses the others while that one is down, slow, busy or Byzantine. Share one
 * client among all your threads. Any call can throw:
 *
 * <ul>
 *   <li>{@link OutcomeUnknownException}, if it has no verified answer in time;
 *   <li>{@link DeclinedException}, if several validators would not take it;
 *   <li>{@link VerificationException}, if the light client has expired, has found a fork, or does not match
 *       a renewal of its trust file.
 * </ul>
 */
public final class Client implements AutoCloseable {
    /** The program's own keys that an outbox may now ask to sign, by number. */
    final Map<Long, SigningKey> keys = new ConcurrentHashMap<>();

    final Core core = new Core(keys::get);

    private final Duration timeout;
    private final Bytes network;
    /** What the client says without the network. */
    private final NativeObject local;

    private final Submissions submissions;
    /** It is null until the client is closed. A program may then still carry it to its next client. */
    private volatile Long seenAtClose;

    Client(Message open, Duration timeout) {
        this.timeout = timeout;
        try {
            network = call(open).hash();
            local = core.client();
        } catch (RuntimeException e) {
            core.stop();
            throw e;
        }
        submissions = new Submissions(core, timeout);
        try {
            // Trust that has expired or has met a fork fails here, and not at the first payment.
            latestEpoch();
        } catch (RuntimeException e) {
            close();
            throw e;
        }
    }

    /** Begins to configure a client. */
    public static ClientBuilder builder() {
        return new ClientBuilder();
    }

    /** Returns the network's id, which requests are signed for. */
    public Bytes network() {
        return network;
    }

    /** Returns the highest position verified, here or by any program with this trust file. No read is older. */
    public long seen() {
        Long last = seenAtClose;
        return last == null ? local.call(Method.Client.SEEN.with()).u64() : last;
    }

    /** Raises that position, to carry it from another client, or across a restart with no trust file. */
    public void hasSeen(long position) {
        local.call(Method.Client.HAS_SEEN.with().u64(position));
    }

    /** Returns a signer that starts where the validators suggest. If you keep a count, make your own. */
    public Signer signer(SigningKey key, Sender sender) {
        return new Signer(network, key, sender, sequences(sender).next());
    }

    /** Returns an outbox that keeps the sender's idempotency keys under that folder. */
    public Outbox outbox(Path folder, SigningKey key, Sender sender) throws IOException {
        return new Outbox(this, folder, key, sender);
    }

    /**
     * Sends a request, again and elsewhere if need be, until it holds a verified receipt. A request that already has
     * its entry gets the receipt of that entry, so sending it again never pays twice.
     *
     * @throws CalledOffException if a receipt gives its sequence to a void
     * @throws SequenceTakenException if it gives it to any other request
     */
    public Receipt submit(Request request) {
        return submissions.await(request);
    }

    /**
     * Does the same without waiting. Requests queue in the client, oldest first, and leave as validators grant credit.
     * They may commit in any order. This blocks only while 262,144 are queued. Cancelling the future does not cancel
     * the request: {@link Signer#cancel} is for that.
     */
    public CompletableFuture<Receipt> submitAsync(Request request) {
        return submissions.begin(request);
    }

    /**
     * Returns the receipt of whatever request used that sequence. It is empty if several validators know of none,
     * which does not prove that there will be none.
     */
    public Optional<Receipt> receipt(Sender sender, long sequence) {
        Answer found = call(Call.RECEIPT.with().value(Sender.class, sender).u64(sequence));
        return found.isEmpty() ? Optional.empty() : Optional.of(new Receipt(found.read(Entry.class)));
    }

    /** Reads an account. The reading is never older than anything that this client had verified before. */
    public VerifiedBalance balance(long account) {
        return VerifiedBalance.read(call(Call.BALANCE.with().u64(account)));
    }

    /** Does the same for each of many accounts, in their order. Each reading has a position of its own. */
    public List<VerifiedBalance> balances(Collection<Long> accounts) {
        return call(Call.BALANCES.with().list(List.copyOf(accounts), Message::u64))
                .list(VerifiedBalance::read);
    }

    /**
     * Returns an account's allowances, its approval rule and its bank's treasury, with proof that none is left out. One
     * that is set or ended during the call may be shown or not.
     */
    public AccountLimits limits(long account) {
        return call(Call.LIMITS.with().u64(account)).read(AccountLimits.class);
    }

    /**
     * Returns the queued payments that would debit an account, by position, with the same proof. One whose sender's key
     * has since been replaced is listed until it expires or is cancelled, though it cannot settle.
     */
    public Listing<Long, Resolver.Waiting> queued(long account) {
        return Listing.read(
                call(Call.QUEUED.with().u64(account)),
                item -> item.read(Resolver.Waiting.class),
                waiting -> waiting.payment().position());
    }

    /**
     * Returns the request that has the reason code and sealed details of a line of a feed or a statement. For a netted
     * payment, that is the one that queued it. The ledger's own entries have none.
     */
    public Optional<Request> requestOf(PaymentId payment) {
        return call(Call.REQUEST_OF.with().value(PaymentId.class, payment)).option(found -> found.read(Request.class));
    }

    /** Returns when the network's business days end, with proof. The credential must be one that may read all. */
    public BusinessDays businessDays() {
        return call(Call.BUSINESS_DAYS.with()).read(BusinessDays.class);
    }

    /** Returns the directory, with proof. No part of it is older than anything that this client had verified. */
    public Directory directory() {
        return call(Call.DIRECTORY.with()).read(Directory.class);
    }

    /** Returns every currency by its code, each with its proved supply. Decimals never change, and may be kept. */
    public Listing<String, CurrencyStatus> currencies() {
        return Listing.read(
                call(Call.CURRENCIES.with()),
                item -> CurrencyStatus.fromRecord(item.fixed(32)),
                CurrencyStatus::currency);
    }

    /** Returns a page of at least one entry, from that position on. The first entry is at position 1. */
    public List<Entry> log(long from) {
        require(from >= 1, "the first entry is at position 1");
        return call(Call.LOG.with().u64(from).u32(0)).list(item -> item.read(Entry.class));
    }

    /**
     * Returns what a payee submits before it first returns a payment. If the outcome is not done, call this again and
     * submit that: the log may outgrow the first proof, but not the second.
     */
    public Operation.ProvePayment paymentProof(PaymentId payment) {
        return (Operation.ProvePayment)
                call(Call.PAYMENT_PROOF.with().value(PaymentId.class, payment)).read(Operation.class);
    }

    /**
     * Returns every entry from that position on, once and in order. It waits out any silence, and ends only by an
     * exception, as when its thread is interrupted or the client is closed.
     */
    public Stream<Entry> follow(long from) {
        var next = new AtomicLong(from);
        var page = new ArrayDeque<Entry>();
        var admittedAt = new AtomicLong();
        Supplier<Entry> entries = () -> {
            // A renewal may have come since the page was read.
            while (page.isEmpty() || !stillTrusts(admittedAt.get())) {
                page.clear();
                try {
                    admittedAt.set(latestEpoch());
                    page.addAll(log(next.get()));
                } catch (OutcomeUnknownException e) {
                    if (Thread.currentThread().isInterrupted() || core.hasEnded()) {
                        throw e;
                    }
                }
            }
            next.incrementAndGet();
            return page.remove();
        };
        return Stream.iterate(entries, UnaryOperator.identity()).map(Supplier::get);
    }

    /**
     * Returns all of an account's lines after a mark, with proof that none is missing. Some endpoint must keep
     * statements.
     *
     * @throws VerificationException if the mark is wrong, or every node left a line out
     */
    public Statement statement(long account, Statement.Mark since) {
        return Statement.read(call(Call.PROVED_STATEMENT.with().u64(account).value(Statement.Mark.class, since)));
    }

    /**
     * Returns the entries that moved an account's money under a reference, by position. Each is proved, but an empty list
     * does not prove that there was no such payment. Some endpoint must keep statements.
     */
    public Listing<Long, Entry> search(long account, UUID reference) {
        return Listing.read(
                call(Call.SEARCH.with().u64(account).value(UUID.class, reference)),
                item -> item.read(Entry.class),
                Entry::position);
    }

    /**
     * Returns a page of a client's accounts from that number on, which is empty if there are no more. It is proved
     * that none is left out. Some endpoint must keep statements.
     */
    public Listing<Long, Account> accounts(int client, long from) {
        return Listing.read(
                call(Call.ACCOUNTS.with().u32(client).u64(from)),
                item -> Map.entry(item.u64(), Account.fromRecord(item.fixed(32))));
    }

    /**
     * Returns the next payments and holds of a client's accounts from that position on, which may be none yet. It is
     * proved that none is left out, so one honest endpoint that keeps statements is enough.
     */
    public Feed feed(int client, long from) {
        return Feed.read(call(Call.FEED.with().u32(client).u64(from)));
    }

    /**
     * Returns which sequences a sender has used, with proof, and no older than anything that this client had verified. A
     * proof can still be stale, which would waste requests. So it is the newest that up to three validators give promptly.
     */
    public Sequences sequences(Sender sender) {
        return call(Call.SEQUENCES.with().value(Sender.class, sender)).read(Sequences.class);
    }

    /** Returns the member whose client this is, with proof. Details are sealed to the members of two accounts' owners. */
    public int memberOf(int client) {
        return call(Call.MEMBER_OF.with().u32(client)).u32();
    }

    /** Closes the connections. Submissions that have no receipt yet fail with {@link OutcomeUnknownException}. */
    @Override
    public void close() {
        core.stop();
        try {
            seenAtClose = seen();
        } catch (OutcomeUnknownException e) {
            // The position's file cannot be read, so `seen` goes on failing.
        } finally {
            local.release();
        }
    }

    Answer call(Message call) {
        return core.call(call, timeout);
    }

    /** Returns the epoch of the latest checkpoint. It throws once trust has expired or has met a fork. */
    long latestEpoch() {
        return local.call(Method.Client.STANDING.with()).read(Standing.class).latestEpoch;
    }

    private record Standing(long epoch, long position, long latestEpoch) {}

    /** Returns whether an answer may still be shown whose call began when that was the latest epoch. */
    boolean stillTrusts(long epoch) {
        try {
            local.call(Method.Client.STILL_TRUSTS.with().u64(epoch));
            return true;
        } catch (EpochalException e) {
            return false;
        }
    }
}
