package epochal;

import static epochal.MalformedException.require;

import epochal.codec.Bytes;
import epochal.ledger.Operation;
import epochal.ledger.Request;
import epochal.ledger.Sender;
import epochal.ledger.Transfer;
import epochal.transport.DurableFiles;
import epochal.transport.RecordLocks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Pays under your own idempotency keys, so that a rerun after a crash pays once.
 *
 * <p>It stores each signed request under its key before it is sent, and sends the same bytes whenever the key is used
 * again. So its folder must be as durable as your own records. Threads, processes, the command and the other SDKs may
 * share the folder. It syncs two files for each payment: to send thousands a second, use a {@link Signer}.
 */
public final class Outbox {
    private static final int MAX_KEY_BYTES = 100;
    /** How often a request may lose its sequence to others of the same sender before the call gives up. */
    private static final int MAX_RACES = 16;
    /** A file lock belongs to the whole process, so its threads take turns at a monitor for each folder. */
    private static final Map<Path, Object> MONITORS = new ConcurrentHashMap<>();

    private interface Work<T> {
        T run() throws IOException;
    }

    private final Client client;
    private final SigningKey key;
    private final Sender sender;
    private final Path folder;

    Outbox(Client client, Path root, SigningKey key, Sender sender) throws IOException {
        this.client = client;
        this.key = key;
        this.sender = sender;
        String name = client.network().toString().substring(0, 16) + "-"
                + sender.toString().replace(':', '-');
        folder = Files.createDirectories(root.resolve(name)).toRealPath();
        DurableFiles.syncFolder(folder.getParent());
        DurableFiles.syncFolder(folder.resolve("../.."));
    }

    /** Returns a reference that follows from an idempotency key, so that a rerun builds the same operation. */
    public static UUID referenceOf(String idempotencyKey) {
        var hash = ByteBuffer.wrap(SecretKey.sha512(idempotencyKey.getBytes(StandardCharsets.UTF_8)));
        return new UUID(hash.getLong(), hash.getLong());
    }

    /** Makes one transfer once, with the reference that follows from the key. See {@link #submit(String, Operation)}. */
    public Receipt transfer(String idempotencyKey, long from, long to, long amount) throws IOException {
        return submit(idempotencyKey, Operation.transfer(Transfer.of(from, to, amount, referenceOf(idempotencyKey))));
    }

    /**
     * Has the operation executed once, however often this is called with the same key. After any exception it is safe
     * to call again. A refusal by the ledger is as final as a payment, so to try again, use a new key.
     *
     * @throws CalledOffException if its sequence was voided, which is as final
     * @throws KeyReusedException if the key was used for another operation
     */
    public Receipt submit(String idempotencyKey, Operation operation) throws IOException {
        return submit(idempotencyKey, operation, Optional.empty());
    }

    /** Does the same, with a deadline in the request. That of the first call counts. */
    public Receipt submit(String idempotencyKey, Operation operation, Instant deadline) throws IOException {
        return submit(idempotencyKey, operation, Optional.of(deadline));
    }

    private Receipt submit(String idempotencyKey, Operation operation, Optional<Instant> deadline) throws IOException {
        byte[] name = idempotencyKey.getBytes(StandardCharsets.UTF_8);
        require(name.length >= 1 && name.length <= MAX_KEY_BYTES, "an idempotency key takes 1 to 100 bytes");
        Path file = folder.resolve(Bytes.of(name) + ".request");
        // Whoever stored it may still be syncing it, so even this read takes the lock.
        Optional<Request> stored = locked(() -> read(file, operation));
        Request request = stored.isPresent() ? stored.get() : sign(file, operation, deadline, stored);
        for (int races = 0; ; races++) {
            try {
                return client.submit(request);
            } catch (SequenceTakenException e) {
                if (races == MAX_RACES) {
                    // That is final for these bytes, but another caller may sign again under the same key.
                    throw new OutcomeUnknownException(
                            "it lost every race for a sequence; call again with the same key");
                }
                request = sign(file, operation, request.deadline(), Optional.of(request));
            }
        }
    }

    /** Signs and stores a request, unless another than the lost one has been stored meanwhile. */
    private Request sign(Path file, Operation operation, Optional<Instant> deadline, Optional<Request> lost)
            throws IOException {
        Sequences used = client.sequences(sender);
        return locked(() -> {
            Optional<Request> stored = read(file, operation);
            if (stored.isPresent() && !stored.equals(lost)) {
                return stored.get();
            }
            Path list = folder.resolve("reserved");
            var reserved = new TreeSet<Long>(Long::compareUnsigned);
            if (Files.exists(list)) {
                Files.readAllLines(list).forEach(line -> reserved.add(Long.parseUnsignedLong(line)));
            }
            reserved.headSet(used.floor()).clear();
            long sequence = used.floor();
            while (!reserved.add(sequence)) {
                sequence = Long.compareUnsigned(sequence, used.next()) < 0 ? used.next() : sequence + 1;
            }
            Request request = new Signer(client.network(), key, sender, sequence).sign(operation, deadline);
            // In the other order, a crash between the two would leave a gap that nothing fills.
            DurableFiles.replace(file, request.toBytes());
            String lines = reserved.stream()
                    .map(each -> Long.toUnsignedString(each) + "\n")
                    .collect(Collectors.joining());
            DurableFiles.replace(list, lines.getBytes(StandardCharsets.US_ASCII));
            return request;
        });
    }

    private static Optional<Request> read(Path file, Operation operation) throws IOException {
        if (Files.notExists(file)) {
            return Optional.empty();
        }
        var request = new Request(Files.readAllBytes(file));
        if (!request.operation().equals(operation.bare())) {
            throw new KeyReusedException(request);
        }
        // Its writer may have been killed before it synced the folder, and a power loss would then forget the key.
        DurableFiles.syncFolder(file.getParent());
        return Optional.of(request);
    }

    private <T> T locked(Work<T> work) throws IOException {
        synchronized (MONITORS.computeIfAbsent(folder, unused -> new Object())) {
            try (var lock =
                    FileChannel.open(folder.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                RecordLocks.lock(lock);
                return work.run();
            }
        }
    }
}
