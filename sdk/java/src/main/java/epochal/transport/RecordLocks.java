package epochal.transport;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** POSIX record locks, which every SDK and the command take on the files that they share. */
public final class RecordLocks {
    private RecordLocks() {}

    /**
     * Waits for the lock, which lasts until the channel is closed.
     *
     * <p>The kernel looks for deadlocks among processes, not threads. It sees one if each of two processes has a thread
     * that holds one lock and another that wants a second. Locks come in one order, so that wait will end.
     */
    public static void lock(FileChannel channel) throws IOException {
        while (true) {
            try {
                channel.lock();
                return;
            } catch (IOException e) {
                if (!channel.isOpen()) {
                    throw e;
                }
            }
            // Java does not say which error it was. This meets any other again, and never a deadlock.
            if (channel.tryLock() != null) {
                return;
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
        }
    }
}
