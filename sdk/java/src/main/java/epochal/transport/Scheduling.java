package epochal.transport;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;

/** The transport's clock and threads. */
public final class Scheduling {
    private static final long START = System.nanoTime();

    /** Makes daemon threads, so that a client which was not closed does not keep the program running. */
    static final ThreadFactory DAEMONS = task -> {
        var thread = new Thread(task, "epochal");
        thread.setDaemon(true);
        return thread;
    };

    /** Runs whatever blocks on a validator. No attempt is interrupted, and its threads end when they are idle. */
    public static final Executor WORKERS = Executors.newCachedThreadPool(DAEMONS);

    private Scheduling() {}

    /** Returns a monotonic time in milliseconds, which is never negative. */
    static long now() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - START);
    }
}
