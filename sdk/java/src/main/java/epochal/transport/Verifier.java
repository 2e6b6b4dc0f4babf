package epochal.transport;

import static epochal.VerificationException.verifyThat;

import epochal.EpochalException;
import epochal.OutcomeUnknownException;
import epochal.VerificationException;
import epochal.VerificationException.Reason;
import epochal.codec.Bytes;
import epochal.trust.CertifiedCheckpoint;
import epochal.trust.Checkpoint;
import epochal.trust.CommitProof;
import epochal.trust.LedgerHead;
import epochal.trust.LightClient;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Verifies commit proofs, and remembers the highest position among them. It keeps the light client up to date from
 * several validators, so that one honest validator is enough to reveal a fork, or a close that the others hide.
 */
public final class Verifier {
    private static final System.Logger LOG = System.getLogger("epochal");

    private final LightClient lightClient;
    private final List<Endpoint> endpoints;
    private final Owners owners;
    private final Vouching vouching;
    private final LogHolders holders;
    /** It is null if the client is held to one endpoint. */
    private final AddressBook book;
    /** The ledger head under which the directory was last proved. */
    private final AtomicReference<Seen> directoryHead = new AtomicReference<>(Seen.NOTHING);
    /** It is null if there is no trust file. */
    private final Fence fence;
    /** Where the position outlives the process. It is null if there is no trust file. */
    private final SeenFile disk;
    /** The highest position that the caller has vouched for. */
    private final AtomicLong given = new AtomicLong();
    /** The furthest ledger head that has been verified. */
    private final AtomicReference<Seen> verified = new AtomicReference<>(Seen.NOTHING);
    /** Held from a change of the light client until it is saved. */
    private final Object updating = new Object();

    private final CompletableFuture<VerificationException> conflict = new CompletableFuture<>();

    private final Map<Endpoint, CompletableFuture<Boolean>> comparisons = new HashMap<>();
    private final Set<Endpoint> rejecting = ConcurrentHashMap.newKeySet();
    private CompletableFuture<Void> poll = CompletableFuture.completedFuture(null);
    private CompletableFuture<Integer> catchingUp = CompletableFuture.completedFuture(0);
    private int nextToPoll;
    private volatile long pollDue;
    private volatile long pollBegan;
    /** When the last poll that found enough began. It is by the system's clock, which runs through a suspension. */
    private volatile long heardSince;

    private volatile boolean hasPollFailed;
    /** Why the last poll that failed found too few. */
    private volatile String shortfall = "they are slow to answer";

    /** Creates one that saves the light client whenever it changes, unless the fence is null. */
    public Verifier(LightClient lightClient, List<Endpoint> endpoints, Fence fence, AddressBook book) {
        this.book = book;
        this.lightClient = lightClient;
        this.endpoints = endpoints;
        this.fence = fence;
        owners = new Owners(endpoints, fence);
        vouching = new Vouching(endpoints, book, owners, lightClient);
        holders = new LogHolders(endpoints);
        disk = fence == null ? null : new SeenFile(fence, lightClient);
    }

    /** Returns the highest position verified, here or by any program with this trust file. */
    public long seen() {
        return Math.max(seenHere(), disk == null ? 0 : reached(disk.read()));
    }

    private long seenHere() {
        return Math.max(given.get(), reached(verified.get()));
    }

    /** Retired keys can vouch for any position, but their epoch's checkpoint shows where it truly ended. */
    private long reached(Seen seen) {
        LedgerHead closed = lightClient.latest().ledgerHead();
        return seen.epoch() <= closed.epoch() ? Math.min(seen.position(), closed.position()) : seen.position();
    }

    /** Raises that position. */
    public void hasSeen(long position) {
        given.accumulateAndGet(position, Math::max);
    }

    /** Runs a call, and withholds its outcome if, by its end, trust has been renewed to a checkpoint that it does not rest on. */
    public <T> T fenced(Supplier<T> call) {
        long admittedAt = admit();
        T answer;
        try {
            answer = call.get();
        } catch (EpochalException e) {
            // Some errors rest on a proof.
            release(admittedAt);
            throw e;
        }
        release(admittedAt);
        return answer;
    }

    /**
     * Throws if a renewal has fenced this client off. Returns the epoch of the oldest checkpoint under which a call that
     * begins now can verify anything, for {@link #release}.
     */
    public long admit() {
        check();
        if (fence != null && fence.check(lightClient).isEmpty()) {
            catchUp().join();
            fence.check(lightClient).orElseThrow(Fence::renewed);
        }
        return lightClient.latest().epoch();
    }

    /** Throws unless answers may be shown. What was verified before trust had reached a renewal's checkpoint may be forged. */
    public void release(long admittedAt) {
        if (fence != null && admittedAt < fence.check(lightClient).orElse(Long.MAX_VALUE)) {
            throw new OutcomeUnknownException("trust was renewed during the call");
        }
    }

    /** Asks every endpoint for its checkpoints. The calls that are behind a renewal share that. */
    private synchronized CompletableFuture<Integer> catchUp() {
        if (catchingUp.isDone()) {
            var answers = endpoints.stream()
                    .map(endpoint -> CompletableFuture.supplyAsync(() -> compare(endpoint), Scheduling.WORKERS))
                    .toList();
            catchingUp = count(answers, answers.size() / 2 + 1, Limits.POLL_GRACE);
        }
        return catchingUp;
    }

    /** Begins a call, and returns the position that its answer must reach. It throws if no answer could verify. */
    public long begin() {
        return Math.max(beginForEntries(), seen());
    }

    /** Does the same for a call whose answer is entries, which cannot be too old. So the disk is not asked. */
    public long beginForEntries() {
        check();
        pollIfDue();
        return seenHere();
    }

    /** Throws if the light client has expired or found a fork. The program may then exit, so the evidence is saved first. */
    public void check() {
        try {
            lightClient.check();
        } catch (VerificationException e) {
            synchronized (updating) {
                throw e;
            }
        }
    }

    /** Has the listener called if a fork is found, once the evidence is saved. */
    void onConflict(Consumer<VerificationException> listener) {
        conflict.thenAccept(listener);
    }

    /**
     * Returns the ledger head that a proof makes final. Whoever sent it must have the checkpoints that it needs.
     *
     * <p>The client may have slept through a close, after which retired keys could forge answers. So nothing is
     * believed unless enough endpoints that have caught up have lately had the chance to say so.
     */
    public LedgerHead verify(CommitProof proof, Endpoint sender) {
        boolean isFresh = awaitFreshPoll();
        LedgerHead head = verifySignatures(proof, sender);
        if (!isFresh) {
            throw AttemptError.unconfirmed(shortfall);
        }
        return awaitKept(note(head));
    }

    /** Does the same for a reading, which must have reached that position. */
    public LedgerHead verifyFresh(CommitProof proof, long seen, Endpoint sender) {
        LedgerHead head = verify(proof, sender);
        verifyThat(head.position() >= seen, "the reading is older than was asked");
        return head;
    }

    /**
     * Does as {@link #verify}, for a caller that relies on the head's log alone. That needs no fresh poll if enough endpoints
     * hold the same log, so receipts can be had while the network is halted.
     */
    public LedgerHead verifyLog(CommitProof proof, Endpoint sender) {
        return awaitKept(verifyLogOnly(proof, sender));
    }

    /** Does the same without waiting for the disk. Nothing under the head may be shown until it is {@link #kept}. */
    LedgerHead verifyLogOnly(CommitProof proof, Endpoint sender) {
        boolean isFresh = hasPollFailed ? isPollWithin(Limits.POLL_STALE) : awaitFreshPoll();
        LedgerHead head = verifySignatures(proof, sender);
        if (!isFresh && !holders.areEnough(head, sender)) {
            pollIfDue();
            throw AttemptError.unconfirmed(shortfall);
        }
        return note(head);
    }

    private LedgerHead note(LedgerHead head) {
        verified.accumulateAndGet(Seen.of(head), Seen::max);
        return head;
    }

    /** Returns a future that completes once the head's position is on disk, if there is a trust file. */
    CompletableFuture<Void> kept(LedgerHead head) {
        return disk == null ? CompletableFuture.completedFuture(null) : disk.keep(Seen.of(head));
    }

    private LedgerHead awaitKept(LedgerHead head) {
        try {
            kept(head).join();
            return head;
        } catch (CompletionException e) {
            throw AttemptError.unnamed(SeenFile.reasonOf(e), 0);
        }
    }

    private LedgerHead verifySignatures(CommitProof proof, Endpoint sender) {
        while (true) {
            long next = lightClient.latest().epoch() + 1;
            try {
                return lightClient.verify(proof);
            } catch (VerificationException e) {
                check();
                List<CertifiedCheckpoint> page =
                        e.reason() == Reason.BEHIND ? sender.checkpoints(next).page() : List.of();
                if (page.isEmpty()) {
                    throw e;
                }
                updateOrFindFork(page, sender);
            }
        }
    }

    /** Returns whether these are enough to vouch, and the rest of so many are a minority. */
    public boolean areMost(Collection<Endpoint> answered, int asked) {
        return vouching.areMost(answered, asked);
    }

    /**
     * Counts the answers that are true, until all have ended or the grace has passed since so many were. A liar may be as
     * slow as it likes, so once one is true, or most have ended and not all by failing, the rest get only the time of one call.
     */
    private static CompletableFuture<Integer> count(List<CompletableFuture<Boolean>> answers, int wanted, long grace) {
        var ended = new CompletableFuture<Void>();
        var count = new AtomicInteger();
        var left = new AtomicInteger(answers.size());
        var isAnswered = new AtomicBoolean();
        var counted = answers.stream()
                .map(answer -> answer.whenComplete((isTrue, error) -> {
                    isAnswered.compareAndSet(false, error == null);
                    if (error == null && isTrue && count.incrementAndGet() >= wanted) {
                        ended.completeOnTimeout(null, grace, TimeUnit.MILLISECONDS);
                    }
                    if ((2 * left.decrementAndGet() < answers.size() && isAnswered.get()) || count.get() > 0) {
                        ended.completeOnTimeout(null, Limits.POLL_TIMEOUT, TimeUnit.MILLISECONDS);
                    }
                }))
                .toArray(CompletableFuture<?>[]::new);
        CompletableFuture.allOf(counted).whenComplete((all, error) -> ended.complete(null));
        return ended.thenApply(unused -> count.get());
    }

    private boolean awaitFreshPoll() {
        if (!isPollWithin(Limits.POLL_STALE)) {
            pollDue = 0;
            pollIfDue().join();
        }
        return isPollWithin(Limits.POLL_STALE);
    }

    private boolean isPollWithin(long millis) {
        long began = heardSince;
        long age = System.currentTimeMillis() - began;
        return age >= 0 && age < millis;
    }

    /**
     * Returns the latest poll of all. It ends when most have answered and caught up, or all have ended, since a forger
     * may well be the fastest. Between such polls a few are asked in turn, to hear of a close sooner.
     */
    private synchronized CompletableFuture<Void> pollIfDue() {
        if (!poll.isDone() || Scheduling.now() < pollDue) {
            return poll;
        }
        pollDue = Scheduling.now() + Limits.POLL_GAP;
        long began = System.currentTimeMillis();
        pollBegan = began;
        int all = endpoints.size();
        int width = isPollWithin(Limits.POLL_STALE / 2) ? Math.min(all, Limits.POLL_WIDTH) : all;
        for (int i = 0; i < width; i++) {
            Endpoint endpoint = endpoints.get(nextToPoll);
            nextToPoll = (nextToPoll + 1) % all;
            if (!comparisons.containsKey(endpoint) || comparisons.get(endpoint).isDone()) {
                comparisons.put(endpoint, CompletableFuture.supplyAsync(() -> compare(endpoint), Scheduling.WORKERS));
            }
        }
        if (width == all) {
            poll = count(List.copyOf(comparisons.values()), all / 2 + 1, Limits.POLL_GRACE)
                    .thenApplyAsync(caughtUp -> follow(caughtUp >= Vouching.enoughOf(all)), Scheduling.WORKERS)
                    .thenCompose(isEnough -> endPoll(began, isEnough));
        }
        return poll;
    }

    /** Returns whether enough have caught up, of the client's own endpoints or of the committee, and reads the directory. */
    private boolean follow(boolean areOwnEnough) {
        try {
            owners.save();
        } catch (IOException e) {
            LOG.log(System.Logger.Level.WARNING, "cannot save whose the endpoints are", e);
        }
        boolean isEnough = areOwnEnough || turnToCommittee();
        if (book == null) {
            return isEnough;
        }
        if (isEnough) {
            Checkpoint vouched = lightClient.latest();
            // A program may end after one call, so that waits a little for what the next run will need.
            CompletableFuture.runAsync(() -> updateBook(vouched), Scheduling.WORKERS)
                    .completeOnTimeout(null, Limits.DIRECTORY_WAIT, TimeUnit.MILLISECONDS)
                    .join();
        }
        book.announce(lightClient.latest());
        return isEnough;
    }

    /** A quorum does not end the wait, since any of the rest may yet tell of a close. */
    private boolean turnToCommittee() {
        var answers = listed().stream()
                .map(each -> CompletableFuture.supplyAsync(
                        () -> compare(each) && vouching.areEnoughOwn(caughtUp()), Scheduling.WORKERS))
                .toList();
        count(answers, 1, Limits.POLL_GRACE)
                .completeOnTimeout(0, 2 * Limits.POLL_TIMEOUT, TimeUnit.MILLISECONDS)
                .join();
        Optional<String> lack = vouching.whyTooFew(caughtUp(), rejecting);
        shortfall = lack.orElse(shortfall);
        return lack.isEmpty();
    }

    private List<Endpoint> listed() {
        return book == null ? List.of() : book.listed();
    }

    /** Returns those that have said, in this poll, that they have caught up. */
    private List<Endpoint> caughtUp() {
        return Stream.concat(endpoints.stream(), listed().stream())
                .filter(each -> each.caughtUpAt == pollBegan)
                .toList();
    }

    private void updateBook(Checkpoint vouched) {
        for (Endpoint source : caughtUp()) {
            if (readDirectory(source, vouched)) {
                break;
            }
        }
        book.announce(lightClient.latest());
        try {
            book.save();
        } catch (IOException e) {
            LOG.log(System.Logger.Level.WARNING, "cannot save the committee's endpoints", e);
        }
    }

    private boolean readDirectory(Endpoint source, Checkpoint vouched) {
        Function<CommitProof, LedgerHead> trust = proof -> {
            LedgerHead head = verifySignatures(proof, source);
            verifyThat(head.epoch() <= vouched.epoch() + 1, "nobody has vouched for its committee");
            return head;
        };
        try {
            long minPosition = Math.max(seen(), reached(directoryHead.get()));
            LedgerHead head = book.read(source, minPosition, vouched.next(), owners, trust);
            directoryHead.accumulateAndGet(Seen.of(head), Seen::max);
            book.readTerm(source, vouched, trust);
            return true;
        } catch (RuntimeException e) {
            return false;
        }
    }

    private CompletableFuture<Void> endPoll(long began, boolean isEnough) {
        heardSince = isEnough ? began : heardSince;
        hasPollFailed = !isEnough;
        if (!isPollWithin(Limits.POLL_STALE)) {
            pollDue = 0;
            // The next poll may follow at once, so this bounds the rate of new connections.
            long turns = (endpoints.size() + listed().size() - 1) / Limits.POLL_WIDTH + 1;
            long pause = Math.min(turns * Limits.POLL_GRACE, Limits.MAX_POLL_PAUSE);
            return new CompletableFuture<Void>().completeOnTimeout(null, pause, TimeUnit.MILLISECONDS);
        }
        return CompletableFuture.completedFuture(null);
    }

    /** Returns whether the validator says that it has caught up. If not, it may not know of the latest close. */
    private boolean compare(Endpoint endpoint) {
        try {
            long began = pollBegan;
            long ours = lightClient.latest().epoch();
            Endpoint.Checkpoints answer = endpoint.checkpoints(ours);
            long theirs = answer.epoch();
            List<CertifiedCheckpoint> page = answer.page();
            if (page.isEmpty()) {
                // It is behind us, or else we were led down a false history that is longer than the true one.
                page = endpoint.checkpoints(Math.max(Math.min(theirs, ours), 1) - 1)
                        .page();
            }
            while (!page.isEmpty()) {
                updateOrFindFork(page, endpoint);
                long next = page.get(page.size() - 1).checkpoint().epoch() + 1;
                page = ours < next && next < theirs ? endpoint.checkpoints(next).page() : List.of();
            }
            rejecting.remove(endpoint);
            if (answer.isCaughtUp()) {
                endpoint.caughtUpAt = began;
                owners.note(endpoint, answer.owner());
            }
            return answer.isCaughtUp();
        } catch (RuntimeException e) {
            AttemptError failure = AttemptError.of(e);
            endpoint.health.eject(Scheduling.now(), failure.ejection);
            if (failure.code.equals("UNAUTHENTICATED") && endpoints.contains(endpoint)) {
                rejecting.add(endpoint);
            } else {
                rejecting.remove(endpoint);
            }
            throw e;
        }
    }

    private void updateOrFindFork(List<CertifiedCheckpoint> page, Endpoint sender) {
        try {
            update(page);
        } catch (VerificationException e) {
            if (e.reason() != Reason.DIVERGES) {
                throw e;
            }
            // At the fork, the light client either overrules the other history or stops with the evidence.
            long epoch = lightClient.pinned().epoch() + 1;
            while (epoch <= lightClient.latest().epoch()) {
                List<CertifiedCheckpoint> earlier = sender.checkpoints(epoch).page();
                verifyThat(!earlier.isEmpty(), "it withholds the checkpoints before a fork");
                update(earlier);
                epoch += earlier.size();
            }
            throw e;
        }
    }

    private void update(List<CertifiedCheckpoint> page) {
        synchronized (updating) {
            long before = lightClient.latest().epoch();
            try {
                page.forEach(lightClient::update);
            } catch (VerificationException e) {
                if (e.reason() == Reason.CONFLICT && !conflict.isDone()) {
                    save();
                    conflict.complete(e);
                }
                throw e;
            } finally {
                if (lightClient.latest().epoch() != before) {
                    // A checkpoint that one validator gave is held against the others' by the next call.
                    pollDue = 0;
                    save();
                }
            }
        }
    }

    private void save() {
        if (fence == null) {
            return;
        }
        try {
            TrustFiles.merge(lightClient, fence);
        } catch (IOException e) {
            LOG.log(System.Logger.Level.ERROR, "cannot save the light client to " + fence.trustFile(), e);
        }
    }

    Bytes network() {
        return lightClient.pinned().network();
    }
}
