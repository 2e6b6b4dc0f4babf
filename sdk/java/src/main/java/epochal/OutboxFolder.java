package epochal;

import epochal.ledger.Request;
import epochal.transport.DurableFiles;
import epochal.transport.RecordLocks;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;

/** The lock of an outbox's folder, and its files of sequences. */
record OutboxFolder(Path path, Duration timeout) {
    /** A file lock belongs to the whole process, so its threads take turns at each folder. */
    private static final Map<Path, Lock> TURNS = new ConcurrentHashMap<>();

    interface Work<T> {
        T run() throws IOException;
    }

    Path resolve(String name) {
        return path.resolve(name);
    }

    /** Returns the floor, so that gaps are filled, unless it is reserved. */
    long freeSequence(Sequences window) throws IOException {
        NavigableSet<Long> reserved = numbersIn("reserved");
        long sequence = window.floor();
        while (reserved.contains(sequence)) {
            sequence = Long.compareUnsigned(sequence, window.next()) < 0 ? window.next() : sequence + 1;
        }
        return sequence;
    }

    /** Leaves the sequence of a request that is given up to the next one, since it would otherwise stay a gap. */
    void release(Request request) throws IOException {
        NavigableSet<Long> reserved = numbersIn("reserved");
        reserved.remove(request.sequence());
        writeNumbers("reserved", reserved);
    }

    /** Returns whether the folder has seen that the ledger keeps keys. */
    boolean ledgerKeepsKeys() throws IOException {
        return numberIn("ended").isPresent();
    }

    /** Returns whether the request is stored under some key. It reads the whole folder. */
    boolean holds(Request request) throws IOException {
        try (var files = Files.newDirectoryStream(path, "*.request")) {
            for (Path file : files) {
                if (Arrays.equals(Files.readAllBytes(file), request.toBytes())) {
                    return true;
                }
            }
        }
        return false;
    }

    Optional<Long> numberIn(String name) throws IOException {
        return numbersIn(name).stream().findFirst();
    }

    NavigableSet<Long> numbersIn(String name) throws IOException {
        Path file = path.resolve(name);
        var numbers = new TreeSet<Long>(Long::compareUnsigned);
        try {
            if (!Files.notExists(file)) {
                Files.readAllLines(file).forEach(line -> numbers.add(Long.parseUnsignedLong(line.strip())));
            }
        } catch (NumberFormatException e) {
            throw Outbox.inDoubt(file + " is damaged");
        }
        return numbers;
    }

    void writeNumbers(String name, Collection<Long> sequences) throws IOException {
        String lines = sequences.stream()
                .map(each -> Long.toUnsignedString(each) + "\n")
                .collect(Collectors.joining());
        DurableFiles.replace(path.resolve(name), lines.getBytes(StandardCharsets.US_ASCII));
    }

    <T> T locked(Work<T> work) throws IOException {
        Lock turn = TURNS.computeIfAbsent(path, unused -> new ReentrantLock());
        long began = System.nanoTime();
        try {
            if (!turn.tryLock(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
                throw Outbox.inDoubt(path + " stayed locked");
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw Outbox.inDoubt("the thread was interrupted");
        }
        try (var lock = FileChannel.open(path.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            RecordLocks.lock(lock, timeout.minusNanos(System.nanoTime() - began));
            return work.run();
        } finally {
            turn.unlock();
        }
    }
}
