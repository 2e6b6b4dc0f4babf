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
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The lock of an outbox's folder, and the files that belong to no one key. */
record OutboxFolder(Path path, Duration timeout) {
    /** A file lock belongs to the whole process, so its threads take turns at each folder. */
    private static final Map<Path, Lock> TURNS = new ConcurrentHashMap<>();

    /** An import puts this line first in {@code reserved}, so that releases which sign no tags cannot read that. */
    private static final String BARRIER = "imported";

    interface Work<T> {
        T run() throws IOException;
    }

    Path resolve(String name) {
        return path.resolve(name);
    }

    /** Returns the floor, so that gaps are filled, unless it is reserved. */
    long freeSequence(Sequences window) throws IOException {
        NavigableSet<Long> reserved = reserved();
        long sequence = window.floor();
        while (reserved.contains(sequence)) {
            sequence = Long.compareUnsigned(sequence, window.next()) < 0 ? window.next() : sequence + 1;
        }
        return sequence;
    }

    /** Leaves the sequence of a request that is given up to the next one, since it would otherwise stay a gap. */
    void release(Request request) throws IOException {
        NavigableSet<Long> reserved = reserved();
        reserved.remove(request.sequence());
        writeReserved(reserved);
    }

    /** Returns whether the folder has seen that the ledger has all of the sender's keys. */
    boolean isReady() {
        return Files.exists(path.resolve("ready"));
    }

    void writeReady() throws IOException {
        DurableFiles.replace(path.resolve("ready"), new byte[0]);
    }

    NavigableSet<Long> reserved() throws IOException {
        var numbers = new TreeSet<Long>(Long::compareUnsigned);
        try {
            reservedLines().stream()
                    .dropWhile(BARRIER::equals)
                    .forEach(line -> numbers.add(Long.parseUnsignedLong(line.strip())));
        } catch (NumberFormatException e) {
            throw Outbox.inDoubt(path.resolve("reserved") + " is damaged");
        }
        return numbers;
    }

    void writeReserved(Collection<Long> sequences) throws IOException {
        String lines = Stream.concat(
                        reservedLines().stream().takeWhile(BARRIER::equals),
                        sequences.stream().map(Long::toUnsignedString))
                .map(line -> line + "\n")
                .collect(Collectors.joining());
        DurableFiles.replace(path.resolve("reserved"), lines.getBytes(StandardCharsets.US_ASCII));
    }

    private List<String> reservedLines() throws IOException {
        Path file = path.resolve("reserved");
        return Files.notExists(file) ? List.of() : Files.readAllLines(file);
    }

    /** Takes a turn, or else leaves the key in doubt for that reason. */
    static void await(Lock turn, Duration timeout, String why) {
        try {
            if (!turn.tryLock(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
                throw Outbox.inDoubt(why);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw Outbox.inDoubt("the thread was interrupted");
        }
    }

    <T> T locked(Work<T> work) throws IOException {
        Lock turn = TURNS.computeIfAbsent(path, unused -> new ReentrantLock());
        long began = System.nanoTime();
        await(turn, timeout, path + " stayed locked");
        try (var lock = FileChannel.open(path.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            try {
                RecordLocks.lock(lock, timeout.minusNanos(System.nanoTime() - began));
            } catch (IOException e) {
                // Its holder may be paying the very key.
                throw Outbox.inDoubt("cannot use " + path + ": " + e.getMessage());
            }
            return work.run();
        } finally {
            turn.unlock();
        }
    }
}
