package epochal.transport;

import static epochal.VerificationException.verifyThat;

import com.google.protobuf.ByteString;
import epochal.CalledOffException;
import epochal.DeclinedException;
import epochal.EpochalException;
import epochal.OutcomeUnknownException;
import epochal.Receipt;
import epochal.SequenceTakenException;
import epochal.VerificationException;
import epochal.codec.Borsh;
import epochal.ledger.Entry;
import epochal.ledger.Request;
import epochal.trust.CommitProof;
import epochal.trust.LedgerHead;
import epochal.trust.Responses;
import epochal.v1.Epochal.ReceiptBatch;
import epochal.v1.Epochal.ReceiptResponse;
import epochal.v1.Epochal.SubmitBatch;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Runs the {@link Dispatcher} over {@code SubmitBatches} streams.
 *
 * <p>One thread, the loop, owns the dispatcher. Each response is verified on its stream's own thread before the loop
 * hears of it, so a validator that is slow to verify delays only itself.
 */
public final class Submissions implements AutoCloseable {
    private final List<Endpoint> endpoints;
    private final Verifier verifier;
    private final Duration timeout;
    private final ScheduledExecutorService loop = Executors.newSingleThreadScheduledExecutor(Scheduling.DAEMONS);
    // Callers' continuations run here, so that they cannot hold up a stream.
    private final Executor completions = new ForkJoinPool(
            Runtime.getRuntime().availableProcessors(), ForkJoinPool.defaultForkJoinWorkerThreadFactory, null, true);
    private final Semaphore places = new Semaphore(Limits.MAX_SUBMISSIONS, true);

    // Only the loop uses these.
    private final Dispatcher dispatcher;
    private final Map<Long, CompletableFuture<Receipt>> callers = new HashMap<>();
    private final Map<Integer, ReceiptStream> streams = new HashMap<>();
    private long placesReturned;
    private boolean isDispatchDue;

    /** Creates one that prefers the endpoints in that order. */
    public Submissions(List<Endpoint> endpoints, Verifier verifier, Duration timeout) {
        this.endpoints = endpoints;
        this.verifier = verifier;
        this.timeout = timeout;
        dispatcher = new Dispatcher(health(), new Output(), new Random());
        verifier.onConflict(error -> post(() -> dispatcher.failAll(error)));
        loop.scheduleWithFixedDelay(this::tick, Limits.TICK, Limits.TICK, TimeUnit.MILLISECONDS);
    }

    /** Queues a request. It blocks only while the queue is full. */
    public CompletableFuture<Receipt> submit(Request request) {
        long deadline = Scheduling.now() + timeout.toMillis();
        var future = new CompletableFuture<Receipt>();
        try {
            verifier.admit();
            long seen = verifier.beginForEntries();
            if (!places.tryAcquire(timeout.toMillis(), TimeUnit.MILLISECONDS)) {
                throw new OutcomeUnknownException("it was never sent, because the queue stayed full");
            }
            // The lock keeps a submission from slipping in behind the loop's last task.
            synchronized (this) {
                loop.execute(() -> {
                    callers.put(dispatcher.submit(request, seen, deadline), future);
                    dispatchSoon();
                });
            }
        } catch (EpochalException e) {
            future.completeExceptionally(e);
        } catch (RejectedExecutionException e) {
            future.completeExceptionally(new OutcomeUnknownException("the client is closed"));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            future.completeExceptionally(new OutcomeUnknownException("the thread was interrupted"));
        }
        return future;
    }

    @Override
    public synchronized void close() {
        post(() -> dispatcher.failAll(new OutcomeUnknownException("the client was closed")));
        loop.shutdown();
    }

    private void post(Runnable task) {
        try {
            loop.execute(task);
        } catch (RejectedExecutionException e) {
            // The client is closed, and every caller has been told.
        }
    }

    private List<Health> health() {
        return endpoints.stream().map(endpoint -> endpoint.health).toList();
    }

    private void tick() {
        dispatcher.setValidators(health(), Scheduling.now());
        streams.values().forEach(ReceiptStream::excuseWhileVerifying);
        dispatcher.onTick(Scheduling.now());
        dispatch();
    }

    /** Dispatches after the events that are already waiting, so that their requests share a message. */
    private void dispatchSoon() {
        if (!isDispatchDue) {
            isDispatchDue = true;
            post(this::dispatch);
        }
    }

    private void dispatch() {
        isDispatchDue = false;
        dispatcher.dispatch(Scheduling.now());
        long ended = dispatcher.oldestOpen();
        places.release((int) (ended - placesReturned));
        placesReturned = ended;
    }

    private void complete(long tag, Request sent, Receipt receipt, CompletableFuture<Void> kept, long verifiedAt) {
        CompletableFuture<Receipt> future = callers.remove(tag);
        if (future == null) {
            return;
        }
        kept.whenCompleteAsync(
                (unused, unsaved) -> {
                    try {
                        verifier.release(verifiedAt);
                    } catch (EpochalException e) {
                        future.completeExceptionally(e);
                        return;
                    }
                    if (unsaved != null) {
                        future.completeExceptionally(new OutcomeUnknownException(SeenFile.reasonOf(unsaved)));
                    } else if (receipt.request().equals(sent)) {
                        future.complete(receipt);
                    } else if (!sent.isSigned(verifier.network())) {
                        // Nodes answer for a used sequence before any check. What was meant may have settled.
                        future.completeExceptionally(new DeclinedException(
                                "BAD_SIGNATURE", "the request is damaged, or was signed for another network"));
                    } else if (receipt.request().callsOff(sent, receipt.entry().time())) {
                        future.completeExceptionally(new CalledOffException(receipt));
                    } else {
                        future.completeExceptionally(new SequenceTakenException(receipt));
                    }
                },
                completions);
    }

    private final class Output implements Dispatcher.Output {
        @Override
        public void send(int validator, Map<Long, Request> requests) {
            streams.computeIfAbsent(validator, ReceiptStream::new).send(requests);
        }

        @Override
        public void close(int validator) {
            ReceiptStream stream = streams.remove(validator);
            if (stream != null) {
                stream.outgoing.onError(Status.CANCELLED.asException());
            }
        }

        @Override
        public void fail(long tag, EpochalException error) {
            CompletableFuture<Receipt> future = callers.remove(tag);
            String advice = " (only a receipt is final, so do not sign this under a new sequence)";
            EpochalException advised = error instanceof DeclinedException declined
                    ? new DeclinedException(declined.code(), declined.getMessage() + advice)
                    : error;
            completions.execute(() -> future.completeExceptionally(advised));
        }
    }

    /** One stream to one validator. It lets through at most one answer for each request that was sent. */
    private final class ReceiptStream implements StreamObserver<ReceiptBatch> {
        private final int validator;
        private final Endpoint endpoint;
        private final Map<Long, Request> unanswered = new ConcurrentHashMap<>();
        private final StreamObserver<SubmitBatch> outgoing;
        private volatile long credit = Limits.INITIAL_CREDIT;
        private volatile boolean isVerifying;
        private boolean hasLied;

        ReceiptStream(int validator) {
            this.validator = validator;
            this.endpoint = endpoints.get(validator);
            this.outgoing = endpoint.streaming().submitBatches(this);
        }

        void send(Map<Long, Request> requests) {
            unanswered.putAll(requests);
            var batch = SubmitBatch.newBuilder();
            int units = 0;
            for (Map.Entry<Long, Request> each : requests.entrySet()) {
                Request request = each.getValue();
                if (units + Dispatcher.units(request) > Limits.MESSAGE_UNITS) {
                    outgoing.onNext(batch.build());
                    batch.clear();
                    units = 0;
                }
                units += Dispatcher.units(request);
                batch.addCallsBuilder().setTag(each.getKey()).setRequest(ByteString.copyFrom(request.toBytes()));
            }
            outgoing.onNext(batch.build());
        }

        /** No heartbeat is read while a response is being verified, which is not the validator's silence. */
        void excuseWhileVerifying() {
            if (isVerifying) {
                dispatcher.onCredit(validator, credit);
            }
        }

        @Override
        public void onNext(ReceiptBatch batch) {
            if (hasLied) {
                return;
            }
            isVerifying = true;
            try {
                var events = new ArrayList<Runnable>();
                credit = Integer.toUnsignedLong(batch.getCredit().getUnits());
                events.add(() -> dispatcher.onCredit(validator, credit));
                batch.getGroupsList().forEach(group -> verify(group, events));
                for (ReceiptResponse refusal : batch.getRefusalsList()) {
                    events.add(failure(refusal.getTag(), AttemptError.of(refusal.getProblem(), refusal.getPosition())));
                }
                // Waiting for the loop keeps a flood of responses in the connection, and out of our memory.
                report(() -> events.forEach(Runnable::run)).join();
            } catch (RuntimeException e) {
                hasLied = true;
                onError(e);
            } finally {
                isVerifying = false;
            }
        }

        @Override
        public void onError(Throwable error) {
            if (error instanceof VerificationException verdict && verdict.isFatal()) {
                post(() -> dispatcher.failAll(verdict));
            }
            report(() -> dispatcher.onFailure(validator, AttemptError.of(error), Scheduling.now()));
        }

        @Override
        public void onCompleted() {
            onError(AttemptError.unnamed("it ended the stream", Limits.EJECT_DOWN));
        }

        private void verify(ReceiptBatch.Group group, List<Runnable> events) {
            verifyThat(group.getTagsCount() > 0, "a group has no receipts");
            LedgerHead head;
            var proof = Borsh.decode(CommitProof.class, group.getCommitProof().toByteArray());
            try {
                head = verifier.verifyLogOnly(proof, endpoint);
            } catch (VerificationException | AttemptError e) {
                if (e instanceof VerificationException verdict
                        && verdict.reason() != VerificationException.Reason.RETIRED) {
                    throw e;
                }
                // The epoch closed while they were on their way, or may have. Sent again, they come under a later
                // proof.
                group.getTagsList().forEach(tag -> events.add(failure(tag, AttemptError.of(e))));
                return;
            }
            // A certificate rests on the checkpoint before its epoch.
            long verifiedAt = proof instanceof CommitProof.Qc ? Math.max(head.epoch() - 1, 0) : head.epoch();
            // The callers wait for the disk, so that the stream need not.
            var kept = verifier.kept(head).orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS);
            Iterator<Long> tags = group.getTagsList().iterator();
            for (ByteString bytes : group.getRunsList()) {
                var run = Borsh.decode(Responses.ProvedEntries.class, bytes.toByteArray());
                run.proof().verify(run.entries(), head);
                for (Entry entry : run.entries()) {
                    verifyThat(tags.hasNext(), "a group has more entries than tags");
                    long tag = tags.next();
                    Request sent = answered(tag);
                    Receipt receipt = Receipt.of(entry, sent.sender(), sent.sequence());
                    events.add(() -> {
                        dispatcher.onReceipt(validator, tag, Scheduling.now());
                        complete(tag, sent, receipt, kept, verifiedAt);
                    });
                }
            }
            verifyThat(!tags.hasNext(), "a group has more tags than entries");
        }

        private Runnable failure(long tag, AttemptError error) {
            answered(tag);
            return () -> dispatcher.onAttemptError(validator, tag, error, Scheduling.now());
        }

        private Request answered(long tag) {
            Request sent = unanswered.remove(tag);
            verifyThat(sent != null, "it answers a call that is not open");
            return sent;
        }

        /** Has the loop handle an event, unless this stream has been closed by then. */
        private CompletableFuture<Void> report(Runnable event) {
            var handled = new CompletableFuture<Void>();
            try {
                loop.execute(() -> {
                    handled.complete(null);
                    if (streams.get(validator) == this) {
                        event.run();
                        dispatchSoon();
                    }
                });
            } catch (RejectedExecutionException e) {
                handled.complete(null);
            }
            return handled;
        }
    }
}
