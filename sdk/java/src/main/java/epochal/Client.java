package epochal;

import static epochal.MalformedException.require;
import static epochal.VerificationException.verifyThat;

import epochal.codec.Borsh;
import epochal.codec.Bytes;
import epochal.ledger.Account;
import epochal.ledger.CurrencyStatus;
import epochal.ledger.Entry;
import epochal.ledger.Movement;
import epochal.ledger.Operation;
import epochal.ledger.Outcome;
import epochal.ledger.PaymentId;
import epochal.ledger.Request;
import epochal.ledger.Sender;
import epochal.transport.AddressBook;
import epochal.transport.Endpoint;
import epochal.transport.Fence;
import epochal.transport.Readers;
import epochal.transport.Reads;
import epochal.transport.Submissions;
import epochal.transport.Verifier;
import epochal.trust.Checkpoint;
import epochal.trust.DirectoryPage;
import epochal.trust.LeafProof;
import epochal.trust.LedgerHead;
import epochal.trust.LightClient;
import epochal.trust.ListProof;
import epochal.trust.Responses;
import epochal.trust.SlotProof;
import epochal.trust.TagsKept;
import epochal.v1.Epochal.AccountsResponse;
import epochal.v1.Epochal.BalanceResponse;
import epochal.v1.Epochal.FeedResponse;
import epochal.v1.Epochal.GetAccountsRequest;
import epochal.v1.Epochal.GetBalanceRequest;
import epochal.v1.Epochal.GetFeedRequest;
import epochal.v1.Epochal.GetLogRequest;
import epochal.v1.Epochal.GetReceiptRequest;
import epochal.v1.Epochal.GetSequenceRequest;
import epochal.v1.Epochal.GetStatementRequest;
import epochal.v1.Epochal.LogResponse;
import epochal.v1.Epochal.ReceiptResponse;
import epochal.v1.Epochal.SequenceResponse;
import epochal.v1.Epochal.StatementResponse;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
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
    private static final int ACCOUNTS_PER_PAGE = 100;

    private final List<Endpoint> endpoints;
    private final Bytes network;
    final Verifier verifier;
    private final LightClient trust;
    volatile boolean isClosed;
    final Duration timeout;
    private final Reads reads;
    private final Balances balances;
    private final Readers readers = new Readers();
    private final Submissions submissions;
    /** Held while the endpoints that were too slow for a question about their ledger heads are still awaited. */
    private final Semaphore stragglers = new Semaphore(1);

    /** It is null if the client is held to one endpoint. */
    private final AddressBook book;

    Client(List<Endpoint> given, AddressBook book, LightClient lightClient, Fence fence, Duration timeout) {
        this.book = book;
        this.timeout = timeout;
        endpoints = book == null ? given : book.inUse();
        trust = lightClient;
        network = lightClient.pinned().network();
        verifier = new Verifier(lightClient, given, fence, book);
        reads = new Reads(endpoints, timeout, verifier::check);
        balances = new Balances(verifier, reads);
        submissions = new Submissions(endpoints, verifier, timeout);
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
        return verifier.seen();
    }

    /** Raises that position, to carry it from another client, or across a restart with no trust file. */
    public void hasSeen(long position) {
        verifier.hasSeen(position);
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
        try {
            return submitAsync(request).get();
        } catch (ExecutionException e) {
            // It was made on another thread, whose stack would tell the caller nothing.
            throw (EpochalException) e.getCause().fillInStackTrace();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new OutcomeUnknownException("the thread was interrupted");
        }
    }

    /**
     * Does the same without waiting. Requests queue in the client, oldest first, and leave as validators grant credit.
     * They may commit in any order. This blocks only while 262,144 are queued. Cancelling the future does not cancel
     * the request: {@link Signer#cancel} is for that.
     */
    public CompletableFuture<Receipt> submitAsync(Request request) {
        return submissions.submit(request);
    }

    /**
     * Returns the receipt of whatever request used that sequence. It is empty if several validators know of none,
     * which does not prove that there will be none.
     */
    public Optional<Receipt> receipt(Sender sender, long sequence) {
        return verifier.fenced(() -> findReceipt(sender, sequence));
    }

    private Optional<Receipt> findReceipt(Sender sender, long sequence) {
        long seen = verifier.begin();
        var call = GetReceiptRequest.newBuilder()
                .setSender(sender.toString())
                .setSequence(sequence)
                .setMinPosition(seen)
                .build();
        try {
            return Optional.of(reads.ask(seen, endpoint -> {
                ReceiptResponse response = endpoint.unary().getReceipt(call);
                Endpoint.checkProblem(response.getProblem(), response.getPosition());
                var proved = Borsh.decode(
                        Responses.ProvedEntry.class, response.getReceipt().toByteArray());
                Entry entry = proved.verify(proof -> verifier.verifyLog(proof, endpoint));
                return Receipt.of(entry, sender, sequence);
            }));
        } catch (DeclinedException e) {
            if (e.code().equals("NOT_FOUND")) {
                return Optional.empty();
            }
            throw e;
        }
    }

    /** Reads an account. The reading is never older than anything that this client had verified before. */
    public VerifiedBalance balance(long account) {
        return balances.read(List.of(account)).get(0);
    }

    /** Does the same for each of many accounts, in their order. Each reading has a position of its own. */
    public List<VerifiedBalance> balances(Collection<Long> accounts) {
        return verifier.fenced(() -> balances.read(List.copyOf(accounts)));
    }

    /**
     * Returns an account's allowances, its approval rule and its bank's treasury, with proof that none is left out. One
     * that is set or ended during the call may be shown or not.
     */
    public AccountLimits limits(long account) {
        return verifier.fenced(() -> notesOf(account).limits(account));
    }

    /**
     * Returns the queued payments that would debit an account, by position, with the same proof. One whose sender's key
     * has since been replaced is listed until it expires or is cancelled, though it cannot settle.
     */
    public Listing<Long, Resolver.Waiting> queued(long account) {
        return verifier.fenced(() -> readQueued(account));
    }

    private Listing<Long, Resolver.Waiting> readQueued(long account) {
        BankNotes notes = notesOf(account);
        var queue = new Resolver();
        var expiries = notes.queued();
        for (long position : expiries.keySet()) {
            queue.follow(entryAt(position));
        }
        var found = new Listing<Long, Resolver.Waiting>(notes.head.epoch(), notes.head.position());
        queue.waiting().stream()
                .filter(waiting -> waiting.payment().transfer().from() == account)
                .map(it -> new Resolver.Waiting(
                        it.payment(), expiries.get(it.payment().position()), it.set(), it.copies()))
                .forEach(waiting -> found.put(waiting.payment().position(), waiting));
        return found;
    }

    /**
     * Returns the request that has the reason code and sealed details of a line of a feed or a statement. For a netted
     * payment, that is the one that queued it. The ledger's own entries have none.
     */
    public Optional<Request> requestOf(PaymentId payment) {
        if (!(verifier.fenced(() -> entryAt(payment.position())).content() instanceof Entry.Executed executed)) {
            return Optional.empty();
        }
        if (executed.request().operation() instanceof Operation.SettleNet set
                && executed.outcome() instanceof Outcome.Done) {
            // The credits are followed by the debits.
            int count = set.payments().size();
            int nth = Objects.checkIndex(payment.index(), 2 * count) % count;
            return requestOf(new PaymentId(set.payments().get(nth).position(), 0));
        }
        return Optional.of(executed.request());
    }

    private Entry entryAt(long position) {
        return reads.ask(verifier.beginForEntries(), endpoint -> provedEntry(endpoint, position, 0))
                .entries()
                .get(0);
    }

    private BankNotes notesOf(long account) {
        return new BankNotes(verifier, reads, balance(account).existing().owner());
    }

    /** Returns when the network's business days end, with proof. The credential must be one that may read all. */
    public BusinessDays businessDays() {
        return verifier.fenced(() -> BankNotes.businessDays(verifier, reads));
    }

    /** Returns the directory, with proof. No part of it is older than anything that this client had verified. */
    public Directory directory() {
        return verifier.fenced(this::readDirectory);
    }

    private Directory readDirectory() {
        long seen = verifier.begin();
        return reads.ask(seen, endpoint -> {
            var members = new ArrayList<DirectoryPage.Listing>();
            while (true) {
                DirectoryPage page = endpoint.directory(members.size(), seen);
                page.verify(members.size(), verifier.verifyFresh(page.commitProof(), seen, endpoint));
                members.addAll(page.listings());
                if (members.size() >= page.contents().digests().size()) {
                    List<Integer> removed =
                            page.removed().map(DirectoryPage.Removed::members).orElse(List.of());
                    return new Directory(page.contents().overseer(), List.copyOf(members), removed);
                }
            }
        });
    }

    /** Returns every currency by its code, each with its proved supply. Decimals never change, and may be kept. */
    public Listing<String, CurrencyStatus> currencies() {
        return verifier.fenced(() -> readCurrencies());
    }

    private Listing<String, CurrencyStatus> readCurrencies() {
        Balances.Supply supply = balances.supply(0);
        var currencies = new Listing<String, CurrencyStatus>(
                supply.head().epoch(), supply.head().position());
        for (int index = 1; supply.status().isPresent(); index++) {
            supply.status().ifPresent(status -> currencies.put(status.currency(), status));
            if (index == LeafProof.MAX_CURRENCIES) {
                break;
            }
            supply = balances.supply(index);
        }
        return currencies;
    }

    /** Returns a page of at least one entry, from that position on. The first entry is at position 1. */
    public List<Entry> log(long from) {
        return verifier.fenced(() -> readLog(from));
    }

    /**
     * Returns what a payee submits before it first returns a payment. If the outcome is not done, call this again and
     * submit that: the log may outgrow the first proof, but not the second.
     */
    public Operation.ProvePayment paymentProof(PaymentId payment) {
        return verifier.fenced(() -> readPaymentProof(payment));
    }

    private Operation.ProvePayment readPaymentProof(PaymentId payment) {
        long seen = verifier.begin();
        return reads.ask(seen, endpoint -> {
            // A read of the log names no minimum position. This one waits until the node has reached ours.
            oneEntry(endpoint, Math.max(seen, 1));
            Responses.LogPage page = provedEntry(endpoint, payment.position(), seen);
            Entry entry = page.entries().get(0);
            var path = new Operation.LogPath(page.proof().before(), page.proof().after());
            return new Operation.ProvePayment(payment.index(), Bytes.of(Borsh.encode(entry)), path);
        });
    }

    private Responses.LogPage provedEntry(Endpoint endpoint, long position, long seen) {
        Responses.LogPage page = oneEntry(endpoint, position);
        page.proof().verify(page.entries(), verifier.verifyFresh(page.commitProof(), seen, endpoint));
        verifyThat(
                page.entries().size() == 1 && page.entries().get(0).position() == position,
                "the page is not the one entry that was asked for");
        return page;
    }

    private static Responses.LogPage oneEntry(Endpoint endpoint, long position) {
        LogResponse response = endpoint.unary()
                .getLog(GetLogRequest.newBuilder().setFrom(position).setLimit(1).build());
        Endpoint.checkProblem(response.getProblem(), response.getPosition());
        return Borsh.decode(Responses.LogPage.class, response.getPage().toByteArray());
    }

    private List<Entry> readLog(long from) {
        require(from >= 1, "the first entry is at position 1");
        var call = GetLogRequest.newBuilder().setFrom(from).build();
        return readers.log(reads, from, verifier.beginForEntries(), endpoint -> {
            LogResponse response = endpoint.unary().getLog(call);
            Endpoint.checkProblem(response.getProblem(), response.getPosition());
            var page = Borsh.decode(Responses.LogPage.class, response.getPage().toByteArray());
            LedgerHead head = verifier.verifyLog(page.commitProof(), endpoint);
            page.proof().verify(page.entries(), head);
            verifyThat(page.entries().get(0).position() == from, "the page starts elsewhere than was asked");
            int items = page.entries().size();
            return Reads.Page.of(
                            page.entries(),
                            endpoint,
                            items,
                            from + items,
                            from + items <= head.position(),
                            response.getPage().size())
                    .under(head.position());
        });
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
            while (true) {
                try {
                    if (page.isEmpty()) {
                        admittedAt.set(verifier.admit());
                        page.addAll(log(next.get()));
                    }
                    // A renewal may have come since the page was read.
                    verifier.release(admittedAt.get());
                    next.incrementAndGet();
                    return page.remove();
                } catch (OutcomeUnknownException e) {
                    page.clear();
                    if (Thread.currentThread().isInterrupted()
                            || endpoints.get(0).isClosed()) {
                        throw e;
                    }
                }
            }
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
        return verifier.fenced(() -> proveStatement(account, since));
    }

    private Statement proveStatement(long account, Statement.Mark since) {
        VerifiedBalance reading = balances.readAlone(account, since.position());
        var call = GetStatementRequest.newBuilder().setAccount(account).build();
        Function<Reads, Statement> prove = among -> Statement.prove(
                account, since, postings(among, call, since.position() + 1, reading.position()), reading);
        try {
            return prove.apply(reads);
        } catch (VerificationException unproved) {
            // No page shows who left a line out, and the pages may have come from several nodes.
            // They are asked at once, since the liar could take its time over each line.
            return reads.fromAny(prove).orElseThrow(() -> unproved);
        }
    }

    /**
     * Returns the entries that moved an account's money under a reference, by position. Each is proved, but an empty list
     * does not prove that there was no such payment. Some endpoint must keep statements.
     */
    public Listing<Long, Entry> search(long account, UUID reference) {
        return verifier.fenced(() -> findEntries(account, reference));
    }

    private Listing<Long, Entry> findEntries(long account, UUID reference) {
        var call = GetStatementRequest.newBuilder()
                .setAccount(account)
                .setReference(reference.toString().replace("-", ""))
                .build();
        var found = new Listing<Long, Entry>(balance(account));
        postings(reads, call, 1, found.position()).stream()
                .filter(entry -> entry.movements().stream()
                        .anyMatch(movement -> movement.accounts().contains(account)
                                && movement.reference().equals(Optional.of(reference))))
                .forEach(entry -> found.put(entry.position(), entry));
        return found;
    }

    /**
     * Returns a page of a client's accounts from that number on, which is empty if there are no more. It is proved
     * that none is left out. Some endpoint must keep statements.
     */
    public Listing<Long, Account> accounts(int client, long from) {
        return verifier.fenced(() -> readAccounts(client, from));
    }

    private Listing<Long, Account> readAccounts(int client, long from) {
        long seen = verifier.begin();
        var call = GetAccountsRequest.newBuilder()
                .setClient(client)
                .setFrom(from)
                .setLimit(ACCOUNTS_PER_PAGE)
                .setMinPosition(seen)
                .build();
        var page = readers.list(reads, List.of("accounts", client), from, seen, endpoint -> {
            AccountsResponse response = endpoint.unary().getAccounts(call);
            Endpoint.checkProblem(response.getProblem(), response.getPosition());
            List<Long> listed = response.getAccountsList();
            verifyThat(listed.size() <= ACCOUNTS_PER_PAGE, "the list of accounts is too long");
            var proof = Borsh.decode(ListProof.class, response.getProof().toByteArray());
            LedgerHead head = verifier.verifyFresh(proof.slot().commitProof(), seen, endpoint);
            var items = listed.stream()
                    .map(each -> new ListProof.Item(each, List.of()))
                    .toList();
            proof.verify(client, ListProof.Kind.ACCOUNTS, from, items, head);
            boolean hasMore = !listed.isEmpty() && !proof.path().isEmpty();
            long next = listed.isEmpty() ? from : listed.get(listed.size() - 1) + 1;
            return Reads.Page.of(Map.entry(head, listed), endpoint, listed.size(), next, hasMore, 0);
        });
        var accounts =
                new Listing<Long, Account>(page.getKey().epoch(), page.getKey().position());
        var readings = balances.read(page.getValue()).iterator();
        page.getValue().forEach(number -> accounts.put(number, readings.next().existing()));
        return accounts;
    }

    /**
     * Returns the next payments and holds of a client's accounts from that position on, which may be none yet. It is
     * proved that none is left out, so one honest endpoint that keeps statements is enough.
     */
    public Feed feed(int client, long from) {
        return verifier.fenced(() -> readFeed(client, from));
    }

    private Feed readFeed(int client, long from) {
        long began = System.nanoTime();
        FeedPage page = notices(reads, client, from);
        if (page.isLast) {
            // Its proof may be an old one. Once the client has seen a later ledger head, no node can repeat it.
            reads.since(began).tryOthers(page.source, this::seeHead, verifier::areMost, stragglers);
            if (verifier.seen() > page.head.position()) {
                try {
                    FeedPage newer = notices(reads.since(began), client, from);
                    page = newer.notices.size() >= page.notices.size() ? newer : page;
                } catch (OutcomeUnknownException e) {
                    // The first page is true as of its own position.
                }
            }
        }
        var items = new ArrayList<Feed.Item>();
        long next = from;
        for (Responses.Notice notice : page.notices) {
            Entry entry = notice.receipt().entry();
            Set<Long> own = Set.copyOf(notice.accounts());
            for (Movement movement : entry.movements()) {
                movement.accounts().stream()
                        .filter(own::contains)
                        .forEach(account -> items.add(new Feed.Item(entry, account, movement)));
            }
            next = entry.position() + 1;
        }
        return new Feed(List.copyOf(items), next, page.head.epoch(), page.head.position());
    }

    /** Raises the highest position seen to that validator's. */
    private void seeHead(Endpoint endpoint) {
        BalanceResponse response = endpoint.unary()
                .getBalance(GetBalanceRequest.newBuilder()
                        .setAccount(LeafProof.FIRST_SUPPLY_ACCOUNT)
                        .build());
        var balance = Borsh.decode(Responses.Balance.class, response.getProof().toByteArray());
        verifier.verify(balance.commitProof(), endpoint);
    }

    /** One node's verified answer for a feed. It is the last if the feed had no more under that head. */
    private record FeedPage(List<Responses.Notice> notices, LedgerHead head, boolean isLast, Endpoint source) {}

    private FeedPage notices(Reads among, int client, long from) {
        long seen = verifier.begin();
        var call = GetFeedRequest.newBuilder()
                .setClient(client)
                .setFrom(from)
                .setMinPosition(seen)
                .build();
        return readers.list(among, List.of("feed", client), from, seen, endpoint -> {
            FeedResponse response = endpoint.unary().getFeed(call);
            Endpoint.checkProblem(response.getProblem(), response.getPosition());
            var notices = Borsh.decode(
                            Responses.Notices.class, response.getNotices().toByteArray())
                    .page();
            var proof = Borsh.decode(ListProof.class, response.getProof().toByteArray());
            LedgerHead head = verifier.verifyFresh(proof.slot().commitProof(), seen, endpoint);
            var items = notices.stream()
                    .map(notice -> new ListProof.Item(notice.receipt().entry().position(), notice.accounts()))
                    .toList();
            proof.verify(client, ListProof.Kind.FEED, from, items, head);
            notices.forEach(notice -> verify(notice.receipt(), endpoint));
            var page = new FeedPage(
                    notices, head, notices.isEmpty() || proof.path().isEmpty(), endpoint);
            long next = items.isEmpty()
                    ? from
                    : notices.get(notices.size() - 1).receipt().entry().position() + 1;
            return Reads.Page.of(
                    page,
                    endpoint,
                    notices.size(),
                    next,
                    !page.isLast,
                    response.getNotices().size());
        });
    }

    /**
     * Returns which sequences a sender has used, with proof, and no older than anything that this client had verified. A
     * proof can still be stale, which would waste requests. So it is the newest that up to three validators give promptly.
     */
    public Sequences sequences(Sender sender) {
        return standing(sender).window();
    }

    /** A sender's window, and whether the ledger kept tags at that moment. */
    record Standing(Sequences window, TagsKept tags) {}

    Standing standing(Sender sender) {
        return verifier.fenced(() -> readSequences(sender));
    }

    /** Returns the protocol version that the network began with, by following its checkpoints back. */
    int firstVersion() {
        Checkpoint oldest = trust.latest();
        while (oldest.epoch() > 0) {
            Checkpoint child = oldest;
            oldest = verifier.fenced(() -> reads.ask(verifier.begin(), endpoint -> endpoint.ancestorOf(child)));
        }
        return oldest.nextVersion();
    }

    /** Returns the member whose client this is, with proof. Details are sealed to the members of two accounts' owners. */
    public int memberOf(int client) {
        return verifier.fenced(() -> {
            long seen = verifier.begin();
            return reads.ask(seen, endpoint -> {
                SlotProof proof = slot(Sender.client(client), seen, endpoint);
                return proof.member(client, verifier.verifyFresh(proof.commitProof(), seen, endpoint));
            });
        });
    }

    private Standing readSequences(Sender sender) {
        long seen = verifier.begin();
        var windows = reads.survey(seen, endpoint -> window(sender, seen, endpoint));
        return Collections.max(windows, Map.Entry.comparingByKey()).getValue();
    }

    private static SlotProof slot(Sender sender, long seen, Endpoint endpoint) {
        var call = GetSequenceRequest.newBuilder()
                .setSender(sender.toString())
                .setMinPosition(seen)
                .build();
        SequenceResponse response = endpoint.unary().getSequence(call);
        Endpoint.checkProblem(response.getProblem(), response.getPosition());
        return Borsh.decode(SlotProof.class, response.getProof().toByteArray());
    }

    /** Returns a sender's window, and the position of its proof. */
    private Map.Entry<Long, Standing> window(Sender sender, long seen, Endpoint endpoint) {
        SlotProof proof = slot(sender, seen, endpoint);
        LedgerHead head = verifier.verifyFresh(proof.commitProof(), seen, endpoint);
        Optional<Sequences> found = proof.sequences(sender, head);
        verifyThat(found.isPresent(), "it proves that there is no such sender");
        return Map.entry(head.position(), new Standing(found.orElseThrow(), proof.tagsKept(head)));
    }

    /** Closes the connections. Submissions that have no receipt yet fail with {@link OutcomeUnknownException}. */
    @Override
    public void close() {
        isClosed = true;
        submissions.close();
        endpoints.forEach(Endpoint::close);
        if (book != null) {
            book.close();
        }
    }

    /** Reads page after page. Only a verified entry moves it on, so no node can keep it going for ever. */
    private List<Entry> postings(Reads among, GetStatementRequest call, long from, long through) {
        var entries = new ArrayList<Entry>();
        while (from <= through) {
            Postings page = postings(
                    among,
                    call.toBuilder().setFrom(from).setMinPosition(through).build());
            page.entries.stream().filter(entry -> entry.position() <= through).forEach(entries::add);
            if (!page.hasMore) {
                break;
            }
            from = page.entries.get(page.entries.size() - 1).position() + 1;
        }
        return entries;
    }

    private record Postings(List<Entry> entries, boolean hasMore) {}

    private Postings postings(Reads among, GetStatementRequest call) {
        long account = call.getAccount();
        long from = call.getFrom();
        Function<Endpoint, Reads.Page<Postings>> attempt = endpoint -> {
            StatementResponse response = endpoint.unary().getStatement(call);
            Endpoint.checkProblem(response.getProblem(), response.getPosition());
            var postings = Borsh.decode(
                            Responses.Postings.class, response.getPostings().toByteArray())
                    .page();
            List<Entry> entries = verifyAscending(
                    postings.stream().map(Responses.Posting::receipt).toList(), from, endpoint);
            for (Entry entry : entries) {
                verifyThat(
                        entry.movements().stream()
                                .anyMatch(movement -> movement.accounts().contains(account)),
                        "the entry did not move this account's money");
            }
            var page = new Postings(entries, response.getNext() != 0 && !entries.isEmpty());
            long next =
                    entries.isEmpty() ? from : entries.get(entries.size() - 1).position() + 1;
            return Reads.Page.of(
                    page,
                    endpoint,
                    entries.size(),
                    next,
                    page.hasMore,
                    response.getPostings().size());
        };
        return call.getReference().isEmpty()
                ? readers.list(among, List.of("statement", account), from, verifier.begin(), attempt)
                : Readers.selection(among, verifier.begin(), attempt);
    }

    private List<Entry> verifyAscending(List<Responses.ProvedEntry> page, long from, Endpoint sender) {
        var entries = new ArrayList<Entry>();
        for (Responses.ProvedEntry proved : page) {
            verifyThat(proved.entry().position() >= from, "the entries are out of order");
            entries.add(verify(proved, sender));
            from = proved.entry().position() + 1;
        }
        return entries;
    }

    private Entry verify(Responses.ProvedEntry proved, Endpoint sender) {
        return proved.verify(proof -> verifier.verify(proof, sender));
    }
}
