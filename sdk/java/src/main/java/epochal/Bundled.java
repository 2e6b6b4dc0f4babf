package epochal;

import epochal.ledger.Operation;
import epochal.ledger.Outcome;
import epochal.ledger.Refusal;
import epochal.ledger.Request;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/** A transfer that a {@link Bundler} has taken. Dropping this does not call it off. */
public final class Bundled {
    /**
     * What came of the transfer at this index of a bundle. The receipt's outcome covers the others too, so judge this
     * one by {@link #refusal}.
     */
    public record Result(Receipt bundle, int index) {
        /** Checks that the receipt has such a transfer. That of a void which took the bundle's sequence has none. */
        public Result {
            MalformedException.require(
                    bundle.request().operation() instanceof Operation.Transfers all
                            && index >= 0
                            && index < all.transfers().size(),
                    "the receipt is of a request that has no such transfer");
        }

        /** Returns why the ledger refused this transfer, finally. It is empty if the transfer was made. */
        public Optional<Refusal> refusal() {
            if (bundle.outcome() instanceof Outcome.PartlyRefused some) {
                return some.refusals().stream()
                        .filter(each -> each.index() == index)
                        .map(Outcome.RefusedAt::refusal)
                        .findFirst();
            }
            if (bundle.outcome() instanceof Outcome.Repeated) {
                return Optional.of(Refusal.KEY_IN_USE);
            }
            if (bundle.outcome() instanceof Outcome.BatchRefused all) {
                return Optional.of(all.refusal());
            }
            return bundle.outcome() instanceof Outcome.Refused all ? Optional.of(all.refusal()) : Optional.empty();
        }
    }

    record Place(Stored bundle, int index) {}

    /** A bundle that has been stored. Its transfers share one submission at a time. */
    static final class Stored {
        private static final int MAX_PAUSE_SECONDS = 8;

        private final Client client;
        private final Request request;
        private CompletableFuture<Receipt> submission;
        private long admittedAt;

        Stored(Client client, Request request) {
            this.client = client;
            this.request = request;
            submit();
        }

        /** Its sequence must get an entry even if every caller has gone, so only a receipt or a close ends this. */
        void sendUntilFinal(int pauseSeconds, Runnable whenEnded) {
            receipt().whenComplete((receipt, failure) -> {
                Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
                if (cause == null
                        || cause instanceof SequenceTakenException
                        || cause instanceof CalledOffException
                        || client.core.hasEnded()) {
                    whenEnded.run();
                } else {
                    CompletableFuture.delayedExecutor(pauseSeconds, TimeUnit.SECONDS, Bundler.THREADS)
                            .execute(() -> sendUntilFinal(Math.min(2 * pauseSeconds, MAX_PAUSE_SECONDS), whenEnded));
                }
            });
        }

        /** A renewal of trust since the submission calls for a new proof. */
        synchronized CompletableFuture<Receipt> receipt() {
            if (submission.isCompletedExceptionally() || (submission.isDone() && !client.stillTrusts(admittedAt))) {
                submit();
            }
            return submission;
        }

        private void submit() {
            try {
                admittedAt = client.latestEpoch();
                submission = client.submitAsync(request);
            } catch (EpochalException e) {
                submission = CompletableFuture.failedFuture(e);
            }
        }
    }

    private final CompletableFuture<Place> place;

    Bundled(CompletableFuture<Place> place) {
        this.place = place;
    }

    /**
     * Returns this transfer's verified outcome. It fails as {@link Client#submitAsync} does. Unless that error is final,
     * call this again, which sends the same bytes again, and do not add the transfer again.
     *
     * <p>It fails with an {@link IllegalStateException} if the store has failed. That may yet have kept the bundle, so
     * start again from what it holds, as after a crash.
     */
    public CompletableFuture<Result> outcome() {
        return place.exceptionally(failure -> {
                    throw new IllegalStateException(
                            "the bundler has stopped; start a new one from your store", failure);
                })
                .thenCompose(at -> at.bundle().receipt().thenApply(receipt -> new Result(receipt, at.index())));
    }
}
