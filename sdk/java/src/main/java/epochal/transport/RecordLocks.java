package epochal.transport;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** POSIX record locks, which every SDK and the command take on the files that they share. */
public final class RecordLocks {
    /** For the writes that are tried again, or whose failure makes a call unknown. */
    private static final Duration USUAL_TIMEOUT = Duration.ofSeconds(5);

    private RecordLocks() {}

    /** Takes the lock with the usual timeout. */
    public static void lock(FileChannel channel) throws IOException {
        lock(channel, USUAL_TIMEOUT);
    }

    /** Takes the lock, which lasts until the channel is closed. It polls, since the kernel's own wait has no timeout. */
    public static void lock(FileChannel channel, Duration timeout) throws IOException {
        long began = Scheduling.now();
        while (channel.tryLock() == null) {
            if (Scheduling.now() - began >= timeout.toMillis()
                    || Thread.currentThread().isInterrupted()) {
                throw new IOException("another program holds its lock, and may be paused");
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
        }
    }
}
