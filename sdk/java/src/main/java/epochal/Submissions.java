package epochal;

import epochal.core.Answer;
import epochal.core.Call;
import epochal.core.Core;
import epochal.ledger.Entry;
import epochal.ledger.Outcome;
import epochal.ledger.Request;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** One client's submissions, of which only so many may be open. */
final class Submissions {
    private static final int MAX_OPEN = 1 << 18;

    private final Core core;
    private final Duration timeout;
    private final Semaphore places = new Semaphore(MAX_OPEN, true);
    /** Callers' continuations run here, so that they cannot hold up the client's other answers. */
    private final Executor continuations = new ForkJoinPool(
            Runtime.getRuntime().availableProcessors(), ForkJoinPool.defaultForkJoinWorkerThreadFactory, null, true);

    Submissions(Core core, Duration timeout) {
        this.core = core;
        this.timeout = timeout;
    }

    CompletableFuture<Receipt> begin(Request request) {
        return submit(request, continuations);
    }

    /** Nothing else waits on this future, so it needs no other thread. */
    Receipt await(Request request) {
        return Core.await(submit(request, Runnable::run));
    }

    private CompletableFuture<Receipt> submit(Request request, Executor completer) {
        var future = new CompletableFuture<Receipt>();
        var call = Call.SUBMIT.with().counted(request.toBytes());
        long began = System.nanoTime();
        try {
            if (!places.tryAcquire(TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS)) {
                return unknown("it was never sent, because the queue stayed full");
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            return unknown("the thread was interrupted");
        }
        core.begin(call, timeout.minusNanos(System.nanoTime() - began), (entry, failure) -> {
            places.release();
            Receipt receipt = failure == null ? receiptOf(request, entry) : null;
            completer.execute(() -> Core.complete(future, receipt, failure));
        });
        return future;
    }

    /** The library gives a submission only its own entry, so the request in that need not be decoded. */
    private static Receipt receiptOf(Request request, Answer entry) {
        long position = entry.u64();
        long epoch = entry.u64();
        Instant time = entry.read(Instant.class);
        entry.u8();
        entry.counted();
        return new Receipt(new Entry(position, epoch, time, new Entry.Executed(request, entry.read(Outcome.class))));
    }

    private static CompletableFuture<Receipt> unknown(String reason) {
        return CompletableFuture.failedFuture(new OutcomeUnknownException(reason));
    }
}
