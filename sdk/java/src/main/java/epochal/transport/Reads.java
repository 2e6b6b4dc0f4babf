package epochal.transport;

import epochal.DeclinedException;
import epochal.OutcomeUnknownException;
import io.grpc.Context;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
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

    /** Returns the same reads, with only the time that is left of a call which began then, by {@link System#nanoTime}. */
    public Reads since(long began) {
        return new Reads(endpoints, timeout.minusNanos(System.nanoTime() - began), guard, credit);
    }

    /** Returns whether a call which began then has too little time left for another attempt. */
    boolean isOver(long began) {
        return timeout.minusNanos(System.nanoTime() - began).toMillis() < Limits.TICK;
    }

    /**
     * Makes one attempt at every validator but one, all at once, and waits briefly until those that have answered are most of
     * so many. One such question at a time is left open for the rest, so that a slow validator is still heard.
     */
    public void tryOthers(
            Endpoint source,
            Consumer<Endpoint> attempt,
            BiPredicate<Collection<Endpoint>, Integer> areMost,
            Semaphore stragglers) {
        List<Endpoint> asked = endpoints();
        var answered = new CopyOnWriteArrayList<>(List.of(source));
        var most = new CompletableFuture<Void>();
        // Closing the context cancels the attempts that are still running.
        var context = Context.ROOT.withCancellation();
        var attempts = asked.stream()
                .filter(endpoint -> endpoint != source)
                .map(endpoint -> CompletableFuture.runAsync(
                                context.wrap(() -> attempt.accept(endpoint)), Scheduling.WORKERS)
                        .thenRun(() -> {
                            answered.add(endpoint);
                            if (areMost.test(answered, asked.size())) {
                                most.complete(null);
                            }
                        }))
                .toArray(CompletableFuture<?>[]::new);
        var all = CompletableFuture.allOf(attempts)
                .orTimeout(Math.min(timeout.toMillis() / 2, Limits.POLL_TIMEOUT), TimeUnit.MILLISECONDS);
        all.whenComplete((ended, error) -> most.complete(null));
        most.join();
        if (stragglers.tryAcquire()) {
            all.whenComplete((ended, error) -> {
                context.close();
                stragglers.release();
            });
        } else {
            context.close();
        }
        guard.run();
    }

    /** Makes a call at each validator alone, all at once, and returns the first result, unless all throw. */
    public <T> Optional<T> fromAny(Function<Reads, T> call) {
        var ended = new ExecutorCompletionService<T>(Scheduling.WORKERS);
        List<Future<T>> calls = endpoints().stream()
                .map(endpoint -> ended.submit(() -> call.apply(new Reads(List.of(endpoint), timeout, guard))))
                .toList();
        try {
            for (int left = calls.size(); left > 0; left--) {
                try {
                    return Optional.of(ended.take().get());
                } catch (ExecutionException e) {
                    guard.run();
                }
            }
            return Optional.empty();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new OutcomeUnknownException("the thread was interrupted");
        } finally {
            calls.forEach(each -> each.cancel(true));
        }
    }

    List<Endpoint> endpoints() {
        return endpoints.stream().filter(endpoint -> endpoint.health.isInUse).toList();
    }

    /**
     * Makes one attempt at each, and waits so many milliseconds for the first result, or half the timeout. A failure
     * that matters, such as a conflict, is met again by the next call.
     */
    <T> Optional<T> tryAny(List<Endpoint> some, long patience, Function<Endpoint, T> attempt) {
        // Closing the context cancels the attempts that are still running.
        try (var context = Context.ROOT.withCancellation()) {
            var first = new CompletableFuture<Optional<T>>();
            var attempts = some.stream()
                    .map(endpoint -> context.wrap(() -> {
                        first.complete(Optional.of(attempt.apply(endpoint)));
                    }))
                    .map(each -> CompletableFuture.runAsync(each, Scheduling.WORKERS))
                    .toArray(CompletableFuture<?>[]::new);
            CompletableFuture.allOf(attempts).whenComplete((done, error) -> first.complete(Optional.empty()));
            return first.get(Math.min(patience, timeout.toMillis() / 2), TimeUnit.MILLISECONDS);
        } catch (ExecutionException | TimeoutException e) {
            return Optional.empty();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new OutcomeUnknownException("the thread was interrupted");
        }
    }

    /**
     * One endpoint's verified answer.
     *
     * @param next where its reader will go on
     * @param isScant whether it has more after it, and is shorter than an honest validator would usually make it
     * @param head for a page of the log, the position of the ledger head that proves it
     */
    public record Page<T>(
            T content, Endpoint source, int items, long next, boolean hasMore, boolean isScant, long head) {
        /** Judges a page of so many entries and bytes. */
        public static <T> Page<T> of(T content, Endpoint source, int entries, long next, boolean hasMore, int bytes) {
            boolean isScant = hasMore && entries < Limits.PAGE_ENTRIES && bytes < Limits.SCANT_PAGE_BYTES;
            return new Page<>(content, source, entries, next, hasMore, isScant, 0);
        }

        /** Returns the same, as a page of the log that a ledger head at that position proves. */
        public Page<T> under(long position) {
            return new Page<>(content, source, items, next, hasMore, isScant, position);
        }

        /** It proves that there is something to read before this. */
        long end() {
            return Math.max(next + (hasMore ? 1 : 0), head + 1);
        }
    }

    /**
     * Does as {@link #ask}, but returns a scant page only if no better one comes in time. It would otherwise win every
     * race against an honest validator's.
     */
    <T> Page<T> askForPage(long seen, Function<Endpoint, Page<T>> attempt) {
        var scant = new AtomicReference<Page<T>>();
        try {
            return ask(seen, endpoint -> {
                Page<T> page = attempt.apply(endpoint);
                if (page.isScant && endpoints().size() > 1) {
                    scant.set(page);
                    throw AttemptError.unnamed("its page is scant", 0);
                }
                return page;
            });
        } catch (DeclinedException | OutcomeUnknownException e) {
            return Optional.ofNullable(scant.get()).orElseThrow(() -> e);
        }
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
        List<CompletableFuture<T>> others = endpoints().stream()
                .filter(endpoint -> endpoint != first.getKey())
                .sorted(Comparator.comparing(endpoint -> endpoint.health.isEjected(now)))
                .limit(2)
                .map(endpoint -> CompletableFuture.supplyAsync(() -> attempt.apply(endpoint), Scheduling.WORKERS)
                        .orTimeout(Limits.MIN_TIMEOUT, TimeUnit.MILLISECONDS)
                        .exceptionally(error -> {
                            if (error instanceof TimeoutException) {
                                endpoint.health.eject(Scheduling.now(), Limits.EJECT_SLOW);
                            }
                            return null;
                        }))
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

        private final Map<Integer, Integer> tries = new HashMap<>();
        private final Map<Integer, Long> delays = new HashMap<>();

        Call(Context context, long seen, Function<Endpoint, T> attempt) {
            this.context = context;
            this.attempt = attempt;
            this.declines = new Declines(
                    () -> endpoints().size(),
                    () -> endpoints.stream()
                            .filter(each -> !each.health.isListed)
                            .count(),
                    seen);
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
                String said = endpoints.get(result.validator) + ": " + onError(result.validator, result.error);
                reason = AttemptError.of(result.error).replaces(reason) ? said : reason;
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
            int count = endpoints.size();
            int first = isLast ? ThreadLocalRandom.current().nextInt(count) : 0;
            IntStream.range(0, count)
                    .map(each -> (first + each) % count)
                    .filter(each -> endpoints.get(each).health.isInUse)
                    .filter(each -> !running.containsKey(each) && !declines.includes(each))
                    .boxed()
                    .min(Comparator.comparingInt(each -> 2 * tries.getOrDefault(each, 0)
                            + (endpoints.get(each).health.isEjected(now) ? 3 : 0)))
                    .ifPresent(validator -> start(validator, now));
        }

        private void start(int validator, long now) {
            tries.merge(validator, 1, Integer::sum);
            long delay = delays.getOrDefault(validator, 0L);
            running.put(validator, now + delay);
            Executor executor = delay == 0
                    ? Scheduling.WORKERS
                    : CompletableFuture.delayedExecutor(delay, TimeUnit.MILLISECONDS, Scheduling.WORKERS);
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
            delays.put(validator, failure.backoff(tries.get(validator), ThreadLocalRandom.current()));
            Optional<DeclinedException> declined =
                    declines.note(validator, endpoints.get(validator).health.isListed, failure);
            if (declined.isPresent()) {
                throw declined.get();
            }
            return failure.getMessage();
        }
    }
}
