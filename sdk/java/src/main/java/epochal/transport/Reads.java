package epochal.transport;

import epochal.DeclinedException;
import epochal.OutcomeUnknownException;
import io.grpc.Context;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Puts each unary call to one validator after another, until an answer verifies or time runs out. A validator that is
 * slow is not given up: another is asked too, as in the hedged requests of Dean and Barroso.
 */
public final class Reads {
    private final List<Endpoint> endpoints;
    private final Duration timeout;
    private final Runnable guard;
    // Callers beyond the credit wait here, oldest first, before any validator is chosen.
    private final Semaphore credit;

    /** Creates one that prefers the endpoints in that order. The guard throws if no answer could verify any more. */
    public Reads(List<Endpoint> endpoints, Duration timeout, Runnable guard) {
        this(endpoints, timeout, guard, new Semaphore(Limits.INITIAL_CREDIT, true));
    }

    private Reads(List<Endpoint> endpoints, Duration timeout, Runnable guard, Semaphore credit) {
        this.credit = credit;
        this.guard = guard;
        this.endpoints = endpoints;
        this.timeout = timeout;
    }

    /** Returns the same reads, put to that validator alone. */
    public Reads only(Endpoint endpoint) {
        return new Reads(List.of(endpoint), timeout, guard);
    }

    /** Returns the same reads, in an order of preference that begins after that validator. */
    public Reads after(Endpoint endpoint) {
        var order = new ArrayList<>(endpoints);
        Collections.rotate(order, -order.indexOf(endpoint) - 1);
        return new Reads(order, timeout, guard, credit);
    }

    /** Puts a call briefly to every validator but one, all at once, and returns the first result that is present. */
    public <T> Optional<T> fromAnyOther(Endpoint source, Function<Reads, Optional<T>> call) {
        var brief = Duration.ofMillis(Math.min(timeout.toMillis(), Limits.POLL_TIMEOUT));
        var ended = new ExecutorCompletionService<Optional<T>>(Scheduling.WORKERS);
        List<Endpoint> others =
                endpoints.stream().filter(endpoint -> endpoint != source).toList();
        others.forEach(endpoint -> ended.submit(() -> call.apply(new Reads(List.of(endpoint), brief, guard))));
        for (int left = others.size(); left > 0; left--) {
            try {
                Optional<T> result = ended.take().get();
                if (result.isPresent()) {
                    return result;
                }
            } catch (ExecutionException e) {
                guard.run();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new OutcomeUnknownException("the thread was interrupted");
            }
        }
        return Optional.empty();
    }

    /** Returns the first result of an attempt, which must throw unless it has verified what it returns. */
    public <T> T ask(long seen, Function<Endpoint, T> attempt) {
        long deadline = Scheduling.now() + timeout.toMillis();
        try {
            if (!credit.tryAcquire(timeout.toMillis(), TimeUnit.MILLISECONDS)) {
                throw new OutcomeUnknownException("it was never sent, because earlier reads had no answer");
            }
            // Closing the context cancels the attempts that are still running.
            try (var context = Context.ROOT.withCancellation()) {
                return new Call<>(context, seen, attempt).run(deadline);
            } finally {
                credit.release();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new OutcomeUnknownException("the thread was interrupted");
        }
    }

    /** Returns the answers of up to three validators, and at least one. */
    public <T> List<T> survey(long seen, Function<Endpoint, T> attempt) {
        var first = ask(seen, endpoint -> Map.entry(endpoint, attempt.apply(endpoint)));
        long now = Scheduling.now();
        List<CompletableFuture<T>> others = endpoints.stream()
                .filter(endpoint -> endpoint != first.getKey())
                .sorted(Comparator.comparing(endpoint -> endpoint.health.isEjected(now)))
                .limit(2)
                .map(endpoint -> CompletableFuture.supplyAsync(() -> attempt.apply(endpoint), Scheduling.WORKERS)
                        .orTimeout(Limits.MIN_TIMEOUT, TimeUnit.MILLISECONDS)
                        .exceptionally(error -> null))
                .toList();
        Stream<T> answers = others.stream().map(CompletableFuture::join).filter(Objects::nonNull);
        return Stream.concat(Stream.of(first.getValue()), answers).toList();
    }

    private record Result<T>(int validator, T value, RuntimeException error) {}

    private final class Call<T> {
        private final Context context;
        private final Function<Endpoint, T> attempt;
        private final Declines declines;
        private final BlockingQueue<Result<T>> results = new LinkedBlockingQueue<>();
        /** When each attempt that is running began. */
        private final Map<Integer, Long> running = new HashMap<>();

        private final int[] tries = new int[endpoints.size()];
        private final long[] delays = new long[endpoints.size()];

        Call(Context context, long seen, Function<Endpoint, T> attempt) {
            this.context = context;
            this.attempt = attempt;
            this.declines = new Declines(endpoints.size(), seen);
        }

        T run(long deadline) throws InterruptedException {
            String reason = "no validator answered";
            for (long now = Scheduling.now(); now < deadline; now = Scheduling.now()) {
                if (endpoints.get(0).isClosed()) {
                    throw new OutcomeUnknownException("the client is closed");
                }
                guard.run();
                askAnother(now);
                Result<T> result = results.poll(Math.min(Limits.MIN_TIMEOUT, deadline - now), TimeUnit.MILLISECONDS);
                if (result == null) {
                    continue;
                }
                long began = running.remove(result.validator);
                if (result.error == null) {
                    ejectOvertaken(began);
                    return result.value;
                }
                if (began + Limits.CALL_TIMEOUT <= Scheduling.now()) {
                    endpoints.get(result.validator).health.eject(Scheduling.now(), Limits.EJECT_SLOW);
                }
                reason = endpoints.get(result.validator) + ": " + onError(result.validator, result.error);
            }
            // Otherwise the next call would begin with the same silent validators.
            ejectOvertaken(Scheduling.now());
            throw new OutcomeUnknownException(reason);
        }

        /** Prefers whoever has been asked least, and then the order given. Being ejected counts as one try. */
        private void askAnother(long now) {
            if (running.size() == Limits.MAX_HEDGES) {
                return;
            }
            // However many of the first are silent, the last attempt has a fair chance.
            boolean isLast = running.size() == Limits.MAX_HEDGES - 1;
            int first = isLast ? ThreadLocalRandom.current().nextInt(endpoints.size()) : 0;
            IntStream.range(0, endpoints.size())
                    .map(each -> (first + each) % endpoints.size())
                    .filter(each -> !running.containsKey(each) && !declines.includes(each))
                    .boxed()
                    .min(Comparator.comparingInt(each ->
                            2 * tries[each] + (endpoints.get(each).health.isEjected(now) ? 3 : 0)))
                    .ifPresent(validator -> start(validator, now));
        }

        private void start(int validator, long now) {
            tries[validator]++;
            running.put(validator, now + delays[validator]);
            Executor executor = delays[validator] == 0
                    ? Scheduling.WORKERS
                    : CompletableFuture.delayedExecutor(delays[validator], TimeUnit.MILLISECONDS, Scheduling.WORKERS);
            executor.execute(context.wrap(() -> {
                try {
                    results.add(new Result<>(validator, attempt.apply(endpoints.get(validator)), null));
                } catch (RuntimeException e) {
                    results.add(new Result<>(validator, null, e));
                }
            }));
        }

        private void ejectOvertaken(long winnerBegan) {
            running.forEach((validator, began) -> {
                if (began + Limits.MIN_TIMEOUT <= winnerBegan) {
                    endpoints.get(validator).health.eject(Scheduling.now(), Limits.EJECT_SLOW);
                }
            });
        }

        /** Returns what went wrong, unless it ends the call. */
        private String onError(int validator, RuntimeException error) {
            AttemptError failure = AttemptError.of(error);
            endpoints.get(validator).health.eject(Scheduling.now(), failure.ejection);
            delays[validator] = failure.backoff(tries[validator], ThreadLocalRandom.current());
            Optional<DeclinedException> declined = declines.note(validator, failure);
            if (declined.isPresent()) {
                throw declined.get();
            }
            return failure.getMessage();
        }
    }
}
