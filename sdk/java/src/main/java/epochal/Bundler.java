package epochal;

import epochal.codec.Borsh;
import epochal.ledger.Operation;
import epochal.ledger.Request;
import epochal.ledger.Sender;
import epochal.ledger.Transfer;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Signs one sender's concurrent transfers together, up to 64 at a time. {@code docs/pay/rust.md} says how to recover
 * from a crash. There are no idempotency keys, and each payee's receipt and feed show the whole bundle.
 *
 * <p>A transfer is paid twice if it is signed into two bundles and both are sent. So the bundler signs each once, sends
 * a bundle only once your store has it, and stops at the store's first failure.
 *
 * @param <T> your own name for a transfer, such as the key of its row
 */
public final class Bundler<T> {
    private static final int MAX_TRANSFERS = 64;
    /** The most transfers without a receipt that a bundler holds. */
    private static final int MAX_HELD = 1 << 18;

    /** A store may block, so it does not run on the common pool. */
    static final Executor THREADS = Executors.newCachedThreadPool(work -> {
        var thread = new Thread(work, "epochal-bundler");
        thread.setDaemon(true);
        return thread;
    });

    /**
     * Your record of what may have been sent.
     *
     * @param <T> your own name for a transfer
     */
    @FunctionalInterface
    public interface Store<T> {
        /**
         * Keeps the request, and marks each name with its place in the list, in one durable transaction. It must throw
         * if it has that sequence or one of the names already.
         */
        void keep(Request request, List<T> names) throws IOException;
    }

    private record Added<T>(
            T name, Transfer transfer, Optional<Instant> deadline, CompletableFuture<Bundled.Place> place) {}

    private final Client client;
    private final Signer signer;
    private final long intervalNanos;
    private final Store<T> store;
    private final Semaphore room = new Semaphore(MAX_HELD);
    private List<Added<T>> waiting = new ArrayList<>();
    private long dueNanos = System.nanoTime();
    private long cuts;

    /** Ends when the latest bundle is stored. Each waits for the one before it, and inherits its failure. */
    private CompletableFuture<?> latest = CompletableFuture.completedFuture(null);

    /**
     * A transfer leaves at once if no bundle has for the interval, and otherwise when that is up or its bundle is full.
     * The signer must start above the highest sequence in your store.
     */
    public Bundler(Client client, Signer signer, Duration interval, Store<T> store) {
        this.client = client;
        this.signer = signer;
        this.intervalNanos = interval.toNanos();
        this.store = store;
    }

    /** Takes a transfer, or throws a {@link RejectedExecutionException} while 262,144 have no receipt. */
    public Bundled add(T name, Transfer transfer) {
        return add(name, transfer, Optional.empty());
    }

    /** Takes a transfer with a deadline. Only transfers with equal ones share a bundle, so round yours. */
    public Bundled add(T name, Transfer transfer, Instant deadline) {
        return add(name, transfer, Optional.of(deadline));
    }

    private synchronized Bundled add(T name, Transfer transfer, Optional<Instant> deadline) {
        // A value that has no encoding must fail its own caller, and not the whole bundle.
        Borsh.encode(new Request.Body(Sender.client(0), 0, Operation.transfer(transfer), deadline));
        if (!room.tryAcquire()) {
            throw new RejectedExecutionException(
                    MAX_HELD + " transfers have no receipt yet, so this one was not taken");
        }
        var added = new Added<>(name, transfer, deadline, new CompletableFuture<>());
        waiting.add(added);
        long left = dueNanos - System.nanoTime();
        long number = cuts;
        if (left <= 0 || waiting.size() == MAX_TRANSFERS) {
            cut(number);
        } else if (waiting.size() == 1) {
            CompletableFuture.delayedExecutor(left, TimeUnit.NANOSECONDS, THREADS)
                    .execute(() -> cut(number));
        }
        return new Bundled(added.place());
    }

    /** Bundles all that wait, unless the cut with this number has been made. */
    private synchronized void cut(long number) {
        if (number == cuts) {
            cuts++;
            dueNanos = System.nanoTime() + intervalNanos;
            waiting.stream()
                    .collect(Collectors.groupingBy(Added::deadline, LinkedHashMap::new, Collectors.toList()))
                    .values()
                    .forEach(this::enqueue);
            waiting = new ArrayList<>();
        }
    }

    private void enqueue(List<Added<T>> alike) {
        CompletableFuture<Bundled.Stored> stored = latest.thenApplyAsync(before -> seal(alike), THREADS);
        latest = stored;
        stored.whenComplete((bundle, failure) -> {
            for (int index = 0; index < alike.size(); index++) {
                if (failure == null) {
                    alike.get(index).place().complete(new Bundled.Place(bundle, index));
                } else {
                    room.release();
                    alike.get(index).place().completeExceptionally(failure);
                }
            }
        });
    }

    private Bundled.Stored seal(List<Added<T>> alike) {
        var transfers = new Operation.Transfers(
                false, alike.stream().map(Added::transfer).toList());
        Request request = signer.sign(transfers, alike.get(0).deadline());
        try {
            store.keep(request, alike.stream().map(Added::name).toList());
        } catch (IOException e) {
            throw new CompletionException(e);
        }
        var stored = new Bundled.Stored(client, request);
        int count = alike.size();
        stored.sendUntilFinal(1, () -> room.release(count));
        return stored;
    }
}
