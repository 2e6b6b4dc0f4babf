package epochal.transport;

import static epochal.VerificationException.verifyThat;

import epochal.OutcomeUnknownException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.BiConsumer;

/**
 * Gathers the reads that run at once into batches. Those of a batch share an exchange, the check of a certificate and
 * the looks at the disk. A batch goes through {@link Reads} as a lone call does. It is formed after all its reads have
 * begun, so it is fresh enough for each.
 */
public final class ReadBatcher<Q, A> {
    /** Puts questions to one validator, and tells each answer that it has verified under its question's tag. */
    @FunctionalInterface
    public interface Attempt<Q, A> {
        /** No answer may be older than the position that was seen. */
        void make(Endpoint endpoint, long seen, Map<Long, Q> questions, BiConsumer<Long, A> tell);
    }

    private record Call<Q, A>(Q question, long began, CompletableFuture<A> answer) {}

    private final Reads reads;
    private final Verifier verifier;
    private final Attempt<Q, A> attempt;
    private final Queue<Call<Q, A>> queue = new ArrayDeque<>();
    private int workers;

    /** Creates one, which has threads only while it has reads. */
    public ReadBatcher(Reads reads, Verifier verifier, Attempt<Q, A> attempt) {
        this.reads = reads;
        this.verifier = verifier;
        this.attempt = attempt;
    }

    /** Returns the answers, in the order of the questions. They are fenced, as by {@link Verifier#fenced}. */
    public List<A> ask(List<Q> questions) {
        long began = System.nanoTime();
        var calls = new ArrayList<Call<Q, A>>(questions.size());
        questions.forEach(question -> calls.add(new Call<>(question, began, new CompletableFuture<>())));
        for (int more = enqueue(calls); more > 0; more--) {
            Scheduling.WORKERS.execute(this::work);
        }
        try {
            var answers = new ArrayList<A>(calls.size());
            for (Call<Q, A> call : calls) {
                answers.add(call.answer.get());
            }
            return answers;
        } catch (ExecutionException e) {
            // It was made on another thread, whose stack would tell the caller nothing.
            throw (RuntimeException) e.getCause().fillInStackTrace();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new OutcomeUnknownException("the thread was interrupted");
        } finally {
            // Nobody waits for the rest.
            calls.forEach(call -> call.answer.complete(null));
        }
    }

    /** Returns how many workers must be started. */
    private synchronized int enqueue(List<Call<Q, A>> calls) {
        queue.addAll(calls);
        int batches = (calls.size() + Limits.BATCH_READS - 1) / Limits.BATCH_READS;
        int more = Math.min(batches, Limits.READ_BATCHES - workers);
        workers += more;
        return more;
    }

    /** It is empty if the worker must end. */
    private synchronized List<Call<Q, A>> nextBatch() {
        var batch = new ArrayList<Call<Q, A>>();
        while (batch.size() < Limits.BATCH_READS && !queue.isEmpty()) {
            batch.add(queue.remove());
        }
        workers -= batch.isEmpty() ? 1 : 0;
        return batch;
    }

    private void work() {
        for (var batch = nextBatch(); !batch.isEmpty(); batch = nextBatch()) {
            for (var left = unanswered(batch); !left.isEmpty(); left = unanswered(left)) {
                try {
                    run(left);
                } catch (RuntimeException e) {
                    // If it is the oldest read's time that is up, the others go on.
                    boolean isLate = e instanceof OutcomeUnknownException && reads.isOver(left.get(0).began);
                    left.stream()
                            .filter(call -> !isLate || reads.isOver(call.began))
                            .forEach(call -> call.answer.completeExceptionally(e));
                } catch (Error e) {
                    left.forEach(call -> call.answer.completeExceptionally(new IllegalStateException(e)));
                }
            }
        }
    }

    private List<Call<Q, A>> unanswered(List<Call<Q, A>> calls) {
        return calls.stream().filter(call -> !call.answer.isDone()).toList();
    }

    private void run(List<Call<Q, A>> calls) {
        long admittedAt = verifier.admit();
        var found = new ConcurrentHashMap<Long, A>();
        try {
            long seen = verifier.begin();
            reads.since(calls.get(0).began).ask(seen, endpoint -> {
                var questions = new HashMap<Long, Q>();
                for (long tag = 0; tag < calls.size(); tag++) {
                    if (!found.containsKey(tag)) {
                        questions.put(tag, calls.get((int) tag).question);
                    }
                }
                attempt.make(endpoint, seen, questions, found::putIfAbsent);
                verifyThat(found.keySet().containsAll(questions.keySet()), "it left a call unanswered");
                return found;
            });
        } finally {
            // An attempt that was overtaken may still be adding to them.
            Map<Long, A> verified = new HashMap<>(found);
            verifier.release(admittedAt);
            verified.forEach((tag, answer) -> calls.get(tag.intValue()).answer.complete(answer));
        }
    }
}
