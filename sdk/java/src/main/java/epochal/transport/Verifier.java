package epochal.transport;

import static epochal.VerificationException.verifyThat;

import epochal.VerificationException;
import epochal.VerificationException.Reason;
import epochal.trust.CertifiedCheckpoint;
import epochal.trust.CommitProof;
import epochal.trust.LedgerHead;
import epochal.trust.LightClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;

/**
 * Verifies commit proofs, and remembers the highest position among them. It keeps the light client up to date from
 * several validators, so that one honest validator is enough to reveal a fork, or a close that the others hide.
 */
public final class Verifier {
    private static final System.Logger LOG = System.getLogger("epochal");
    private static final BinaryOperator<LedgerHead> FURTHER = BinaryOperator.maxBy(
            Comparator.nullsFirst(Comparator.comparingLong(LedgerHead::epoch).thenComparingLong(LedgerHead::position)));

    private final LightClient lightClient;
    private final List<Endpoint> endpoints;
    private final Path trustFile;
    /** The highest position that the caller has vouched for. */
    private final AtomicLong given = new AtomicLong();
    /** The furthest ledger head that has been verified, by epoch and then by position. It is null at first. */
    private final AtomicReference<LedgerHead> verified = new AtomicReference<>();
    /** Held from a change of the light client until it is saved. */
    private final Object updating = new Object();

    private final CompletableFuture<VerificationException> conflict = new CompletableFuture<>();

    private final Map<Endpoint, CompletableFuture<Boolean>> comparisons = new HashMap<>();
    private CompletableFuture<Void> poll = CompletableFuture.completedFuture(null);
    private int nextToPoll;
    private volatile long pollDue;
    /** When the poll that last ended began. It is by the system's clock, which runs through a suspension. */
    private volatile long heardSince;

    /** Creates one that saves the light client whenever it changes, unless the file is null. */
    public Verifier(LightClient lightClient, List<Endpoint> endpoints, Path trustFile) {
        this.lightClient = lightClient;
        this.endpoints = endpoints;
        this.trustFile = trustFile;
    }

    /** Returns the highest position verified. */
    public long seen() {
        LedgerHead head = verified.get();
        if (head == null) {
            return given.get();
        }
        // Retired keys can vouch for any position, but their epoch's checkpoint shows where it truly ended.
        LedgerHead closed = lightClient.latest().ledgerHead();
        long position = head.epoch() <= closed.epoch() ? Math.min(head.position(), closed.position()) : head.position();
        return Math.max(given.get(), position);
    }

    /** Raises that position. */
    public void hasSeen(long position) {
        given.accumulateAndGet(position, Math::max);
    }

    /** Begins a call, and returns the position that its answer must reach. It throws if no answer could verify. */
    public long begin() {
        check();
        pollIfDue();
        return seen();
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

    /** Returns the ledger head that a proof makes final. Whoever sent it must have the checkpoints that it needs. */
    public LedgerHead verify(CommitProof proof, Endpoint sender) {
        // The client may have slept through a close, after which retired keys could forge answers.
        while (!isPollFresh()) {
            pollDue = 0;
            pollIfDue().join();
        }
        while (true) {
            long next = lightClient.latest().epoch() + 1;
            try {
                LedgerHead head = lightClient.verify(proof);
                verified.accumulateAndGet(head, FURTHER);
                return head;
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

    private boolean isPollFresh() {
        long began = heardSince;
        long age = System.currentTimeMillis() - began;
        return age >= 0 && age < Limits.POLL_STALE;
    }

    /**
     * Returns the latest poll. It ends when most of those asked have answered and caught up, or all have ended, since a
     * forger may well be the fastest. The slowest are compared in the background.
     */
    private synchronized CompletableFuture<Void> pollIfDue() {
        if (!poll.isDone() || Scheduling.now() < pollDue) {
            return poll;
        }
        pollDue = Scheduling.now() + Limits.POLL_GAP;
        var ended = new CompletableFuture<Void>();
        var running = new ArrayList<CompletableFuture<Boolean>>();
        long began = System.currentTimeMillis();
        int width = Math.min(endpoints.size(), Limits.POLL_WIDTH);
        var answers = new AtomicInteger();
        for (int i = 0; i < width; i++) {
            Endpoint endpoint = endpoints.get(nextToPoll);
            nextToPoll = (nextToPoll + 1) % endpoints.size();
            if (!comparisons.containsKey(endpoint) || comparisons.get(endpoint).isDone()) {
                comparisons.put(endpoint, CompletableFuture.supplyAsync(() -> compare(endpoint), Scheduling.WORKERS));
            }
            CompletableFuture<Boolean> comparison = comparisons.get(endpoint);
            comparison.thenAccept(isCaughtUp -> {
                if (isCaughtUp && answers.incrementAndGet() > width / 2) {
                    ended.completeOnTimeout(null, Limits.POLL_GRACE, TimeUnit.MILLISECONDS);
                }
            });
            running.add(comparison);
        }
        CompletableFuture.allOf(running.toArray(CompletableFuture<?>[]::new))
                .whenComplete((all, error) -> ended.complete(null));
        poll = ended.thenRun(() -> heardSince = began);
        return poll;
    }

    /** Returns whether the validator says that it has caught up. If not, it may not know of the latest close. */
    private boolean compare(Endpoint endpoint) {
        try {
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
            return answer.isCaughtUp();
        } catch (RuntimeException e) {
            endpoint.health.eject(Scheduling.now(), AttemptError.of(e).ejection);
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
        if (trustFile == null) {
            return;
        }
        try {
            TrustFiles.merge(lightClient, trustFile);
        } catch (IOException e) {
            LOG.log(System.Logger.Level.ERROR, "cannot save the light client to " + trustFile, e);
        }
    }
}
