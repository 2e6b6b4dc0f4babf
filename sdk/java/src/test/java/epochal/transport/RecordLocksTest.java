package epochal.transport;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two processes whose threads take two locks are no deadlock, though the kernel thinks so. */
class RecordLocksTest {
    private static final String OTHER = """
            import fcntl, sys
            ours, theirs = (open(path, "a") for path in sys.argv[1:])
            fcntl.lockf(theirs, fcntl.LOCK_EX)
            print(flush=True)
            fcntl.lockf(ours, fcntl.LOCK_EX)
            """;

    @Test
    void aLockIsAwaitedWhileItsHolderAwaitsOneOfAnotherThread(@TempDir Path folder) throws Exception {
        try (var ours = FileChannel.open(folder.resolve("ours"), CREATE, WRITE);
                var theirs = FileChannel.open(folder.resolve("theirs"), CREATE, WRITE)) {
            FileLock held = ours.lock();
            Process other = new ProcessBuilder("python3", "-c", OTHER, "ours", "theirs")
                    .directory(folder.toFile())
                    .start();
            assertEquals('\n', other.getInputStream().read());
            Thread.sleep(500);
            var release = new FutureTask<Void>(() -> {
                Thread.sleep(500);
                held.release();
                return null;
            });
            new Thread(release).start();
            RecordLocks.lock(theirs);
            release.get();
            other.waitFor();
        }
    }
}
