package epochal.core;

import epochal.OutcomeUnknownException;
import epochal.SigningKey;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;

/**
 * One Rust client, on a thread of its own, and the thread that takes its answers.
 *
 * <p>Every call gets exactly one answer or failure. The taking thread runs none of the program's code, since a signer or a
 * continuation may block, or call the client.
 */
public final class Core {
    /** The system's clock cannot count much further. */
    private static final Duration LONGEST = Duration.ofDays(36_500);

    private static final System.Logger LOG = System.getLogger("epochal");
    private static final Executor SIGNERS = Executors.newCachedThreadPool(work -> daemon(work, "epochal-signer"));

    /** What a core is sent, in the library's order. */
    enum In {
        CALL,
        CANCEL,
        SIGNED,
        NOT_SIGNED,
        STOP
    }

    /** What it says, in the order of {@code crates/binding-java}. */
    private enum Out {
        ANSWER,
        FAILED,
        SIGN,
        LOG,
        ENDED
    }

    private static final Out[] OUTS = Out.values();

    private final long handle;
    private final LongFunction<SigningKey> keys;
    private final AtomicLong calls = new AtomicLong();
    private final Map<Long, BiConsumer<Answer, RuntimeException>> open = new ConcurrentHashMap<>();
    private final CompletableFuture<Void> stopped = new CompletableFuture<>();
    /** Why it has ended, if it has. */
    private volatile String end;

    /** Starts one, whose first call must be {@link Call#OPEN}. It finds the program's own keys by their numbers. */
    public Core(LongFunction<SigningKey> keys) {
        Native.require();
        this.keys = keys;
        handle = Native.answer(Native.start()).u64();
        daemon(this::serve, "epochal-answers").start();
    }

    /** Returns its client, once that is open. */
    public NativeObject client() {
        return new NativeObject(Native.answer(Native.client(handle)).u64());
    }

    /** Begins a call, and returns its id. The listener gets an answer or else a failure, and must not block. */
    public long begin(Message call, Duration timeout, BiConsumer<Answer, RuntimeException> listener) {
        long id = calls.incrementAndGet();
        long millis = timeout.isNegative() ? 0 : (timeout.compareTo(LONGEST) > 0 ? LONGEST : timeout).toMillis();
        open.put(id, listener);
        try {
            send(message(In.CALL).u64(id).u64(millis).raw(call.toBytes()));
        } catch (RuntimeException e) {
            finish(id, null, end == null ? e : ended());
        }
        // The taking thread may have failed the open calls just before this one was added.
        if (end != null) {
            finish(id, null, ended());
        }
        return id;
    }

    /** Makes a call and waits for it. An interrupt gives the call up, though a request that has left may still settle. */
    public Answer call(Message call, Duration timeout) {
        var outcome = new CompletableFuture<Answer>();
        long id = begin(call, timeout, (answer, failure) -> complete(outcome, answer, failure));
        try {
            return await(outcome);
        } finally {
            if (open.remove(id) != null) {
                reply(message(In.CANCEL).u64(id));
            }
        }
    }

    /** Completes a future with a value, unless there is a failure. */
    public static <T> void complete(CompletableFuture<T> future, T value, RuntimeException failure) {
        if (failure == null) {
            future.complete(value);
        } else {
            future.completeExceptionally(failure);
        }
    }

    /** Waits for a future that only {@link #complete} completes. */
    public static <T> T await(CompletableFuture<T> future) {
        try {
            return future.get();
        } catch (ExecutionException e) {
            // It was made on another thread, whose stack would tell the caller nothing.
            throw (RuntimeException) e.getCause().fillInStackTrace();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new OutcomeUnknownException("the thread was interrupted");
        }
    }

    /** Returns whether it has been stopped or has panicked. Every call then fails. */
    public boolean hasEnded() {
        return end != null;
    }

    /** Fails the open calls, and returns once the connections are closed and the files are written. */
    public void stop() {
        reply(message(In.STOP));
        stopped.join();
    }

    private void serve() {
        String why = "the client has failed; make a new one, and resend the same";
        try {
            while (true) {
                Answer said = Native.answer(Native.take(handle));
                for (int left = said.u32(); left > 0; left--) {
                    Out kind = OUTS[said.u8()];
                    long id = said.u64();
                    Answer body = said.counted();
                    switch (kind) {
                        case ANSWER -> finish(id, body, null);
                        case FAILED -> finish(id, null, Failures.of(body));
                        case SIGN -> SIGNERS.execute(() -> sign(id, body));
                        case LOG ->
                            SIGNERS.execute(() -> LOG.log(System.Logger.Level.WARNING, body.read(String.class)));
                        case ENDED -> {
                            why = body.read(String.class);
                            return;
                        }
                    }
                }
            }
        } finally {
            // An error of the JVM's, such as a full heap, ends it too, so that no caller waits for ever.
            end = why;
            Native.release(handle);
            stopped.complete(null);
            open.keySet().forEach(id -> finish(id, null, ended()));
        }
    }

    private void finish(long id, Answer answer, RuntimeException failure) {
        var listener = open.remove(id);
        if (listener != null) {
            listener.accept(answer, failure);
        }
    }

    private OutcomeUnknownException ended() {
        return new OutcomeUnknownException(end, null);
    }

    /** The core holds an outbox's lock until it has a reply, so it gets one whatever the key throws. */
    private void sign(long question, Answer asked) {
        CompletableFuture.supplyAsync(
                        () -> message(In.SIGNED)
                                .u64(question)
                                .counted(keys.apply(asked.u64())
                                        .sign(asked.counted().rest())),
                        Runnable::run)
                .exceptionally(thrown -> message(In.NOT_SIGNED).u64(question).text(String.valueOf(thrown.getCause())))
                .thenAccept(this::reply);
    }

    private void send(Message message) {
        Native.answer(Native.send(handle, message.toBytes()));
    }

    /** Sends what is of no use once the core has ended. */
    private void reply(Message message) {
        Native.send(handle, message.toBytes());
    }

    /** Begins a list of one. */
    private static Message message(In kind) {
        return new Message().u32(1).u8(kind.ordinal());
    }

    private static Thread daemon(Runnable work, String name) {
        var thread = new Thread(work, name);
        thread.setDaemon(true);
        return thread;
    }
}
