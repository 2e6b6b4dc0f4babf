package epochal;

import static epochal.MalformedException.require;

import epochal.UsedSequences.Place;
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
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;

/**
 * Pays under your own idempotency keys, so that a rerun after a crash pays once.
 *
 * <p>It stores each signed request under its key before it is sent, and sends the same bytes whenever the key is used
 * again. It finds in the log any key that its folder has forgotten, but only the folder knows the requests that have no
 * entry yet, so it should be as durable as your own records. Threads, processes, the command and the other SDKs may
 * share the folder. It syncs two files for each payment: to send thousands a second, use a {@link Signer}.
 */
public final class Outbox {
    private static final int MAX_KEY_BYTES = 100;
    /** How often a request may lose its sequence to others of the same sender before the call gives up. */
    private static final int MAX_RACES = 16;
    /** A file lock belongs to the whole process, so its threads take turns at each folder. */
    private static final Map<Path, Lock> TURNS = new ConcurrentHashMap<>();

    private interface Work<T> {
        T run() throws IOException;
    }

    /** What is asked for under one key, and the files and the tag of that key. */
    private record Call(Path file, Path digests, String tag, Operation operation) {}

    private final Client client;
    private final SigningKey key;
    private final Sender sender;
    private final Path folder;
    private final UsedSequences used;
    private final KeySearch search;

    Outbox(Client client, Path root, SigningKey key, Sender sender) throws IOException {
        this.client = client;
        this.key = key;
        this.sender = sender;
        String name = client.network().toString().substring(0, 16) + "-"
                + sender.toString().replace(':', '-');
        folder = Files.createDirectories(root.resolve(name)).toRealPath();
        DurableFiles.syncFolder(folder.getParent());
        DurableFiles.syncFolder(folder.resolve("../.."));
        used = new UsedSequences(folder.resolve("used"));
        search = new KeySearch(client, sender, used);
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
        var call = new Call(
                folder.resolve(Bytes.of(name) + ".request"),
                folder.resolve(Bytes.of(name) + ".details"),
                UsedSequences.tagOf(referenceOf(idempotencyKey)),
                operation);
        Optional<Request> lost = Optional.empty();
        for (int races = 0; races <= MAX_RACES; races++) {
            Request request = request(call, lost.isPresent() ? lost.get().deadline() : deadline, lost);
            try {
                Receipt receipt = send(call, request);
                used.note(receipt);
                return receipt;
            } catch (SequenceTakenException e) {
                used.note(e.receipt());
                lost = Optional.of(request);
            } catch (CalledOffException e) {
                // A void calls nothing off if the key has an entry under another sequence.
                catchUp(client.sequences(sender));
                if (search.find(Place.NONCE, call.tag, Long.MAX_VALUE).isEmpty()) {
                    throw e;
                }
                lost = Optional.of(request);
            }
        }
        // That is final for these bytes, but another caller may sign again under the same key.
        throw new OutcomeUnknownException("it lost every race for a sequence; call again with the same key");
    }

    /**
     * If the sender's key has been replaced since the request was signed, a twin under the present key is given its
     * sequence. Only one of the two can settle, and the twin is then found by its tag.
     */
    private Receipt send(Call call, Request request) {
        try {
            return client.submit(request);
        } catch (DeclinedException e) {
            if (!e.code().equals("WRONG_KEY") || request.key().equals(key.publicKey())) {
                throw e;
            }
        }
        Operation operation = request.details()
                .<Operation>map(details -> new Operation.Detailed(details, request.operation()))
                .orElse(request.operation());
        try {
            client.submit(sign(call.tag, request.sequence(), operation, request.deadline()));
        } catch (SequenceTakenException e) {
            // It may have gone to the first of the two.
        }
        return client.submit(request);
    }

    /** Returns the request that the folder or the log has under the key, or else a new one. */
    private Request request(Call call, Optional<Instant> deadline, Optional<Request> lost) throws IOException {
        // Whoever stored it may still be syncing it, so even this read takes the lock.
        Optional<Request> stored = locked(() -> read(call));
        boolean isLive = stored.isPresent() && !stored.equals(lost);
        used.load();
        // Under a sequence that is used, a request can only fetch a receipt.
        if (isLive && used.knows(stored.get().sequence())) {
            return stored.get();
        }
        Sequences window = client.sequences(sender);
        if (isLive && Long.compareUnsigned(stored.get().sequence(), window.floor()) < 0) {
            return stored.get();
        }
        long began = catchUp(window);
        Optional<Request> logged = search.find(Place.NONCE, call.tag, Long.MAX_VALUE);
        Optional<Request> untagged =
                logged.isPresent() ? Optional.empty() : search.find(Place.REFERENCE, call.tag, began);
        return locked(() -> {
            Optional<Request> own = read(call);
            Optional<Request> live = own.equals(lost) ? Optional.empty() : own;
            if (live.isPresent() && used.knows(live.get().sequence())) {
                return live.get();
            }
            if (untagged.isPresent() && Likeness.of(untagged.get(), call.operation, call.digests) != Likeness.OTHER) {
                throw inDoubt(untagged.get() + " is the same payment with this key's reference, and is older than the"
                        + " folder; a new key is safe only if your books show that it was another payment");
            }
            if (logged.isPresent()) {
                return adopt(call, logged.get(), own, live);
            }
            return live.isPresent() ? live.get() : signAndReserve(call, deadline, window);
        });
    }

    /** Reads the receipts that the folder has not seen, and returns the sequence from which its requests have tags. */
    private long catchUp(Sequences window) throws IOException {
        long began = locked(() -> begin(window));
        long since = numbersIn("since").stream().findFirst().orElse(0L);
        try {
            search.catchUp(since, window);
        } catch (OutcomeUnknownException e) {
            throw used.unknown(since, window.floor(), 1).stream()
                    .findFirst()
                    .map(unread -> new OutcomeUnknownException(e.getMessage() + "; if the receipt of sequence " + unread
                            + " is gone for good, and the folder has lost no key up to there, write " + (unread + 1)
                            + " into " + folder.resolve("since")))
                    .orElse(e);
        }
        return began;
    }

    /**
     * A folder that has requests before it has begun is an earlier release's, and knows its keys as far as its last
     * signing. Its lowest reservation is the floor of that moment, so even an old backup reads all that came after it.
     */
    private long begin(Sequences window) throws IOException {
        NavigableSet<Long> began = numbersIn("began");
        if (began.isEmpty()) {
            NavigableSet<Long> reserved = numbersIn("reserved");
            try (var requests = Files.newDirectoryStream(folder, "*.request")) {
                if (!reserved.isEmpty()
                        && numbersIn("since").isEmpty()
                        && requests.iterator().hasNext()) {
                    writeNumbers("since", reserved.headSet(reserved.first(), true));
                }
            }
            began.add(Math.max(window.floor(), window.next()));
            writeNumbers("began", began);
        }
        return began.first();
    }

    /** Stores a request that the log has under the key, in place of any that has no entry. */
    private Request adopt(Call call, Request logged, Optional<Request> own, Optional<Request> live) throws IOException {
        Likeness likeness = Likeness.of(logged, call.operation, call.digests);
        if (live.isPresent() && likeness == Likeness.OTHER) {
            throw inDoubt(
                    "it was used for another operation, as " + logged + ", and this one was signed too; void sequence "
                            + live.get().sequence() + ", so that they cannot both settle");
        }
        if (likeness == Likeness.OTHER) {
            throw new KeyReusedException(logged);
        }
        if (likeness == Likeness.UNSURE && !own.flatMap(Request::details).equals(logged.details())) {
            throw unsureOf(logged);
        }
        if (live.isPresent()) {
            // The next request takes its sequence, which would otherwise stay a gap.
            NavigableSet<Long> reserved = numbersIn("reserved");
            reserved.remove(live.get().sequence());
            writeNumbers("reserved", reserved);
        }
        DurableFiles.replace(call.file, logged.toBytes());
        return logged;
    }

    private Request signAndReserve(Call call, Optional<Instant> deadline, Sequences window) throws IOException {
        NavigableSet<Long> reserved = numbersIn("reserved");
        reserved.headSet(window.floor()).clear();
        long sequence = window.floor();
        while (!reserved.add(sequence)) {
            sequence = Long.compareUnsigned(sequence, window.next()) < 0 ? window.next() : sequence + 1;
        }
        Request request = sign(call.tag, sequence, call.operation, deadline);
        Likeness.keepDigest(call.operation, call.digests);
        // In the other order, a crash between the two would leave a gap that nothing fills.
        DurableFiles.replace(call.file, request.toBytes());
        writeNumbers("reserved", reserved);
        return request;
    }

    private Request sign(String tag, long sequence, Operation operation, Optional<Instant> deadline) {
        var signer = new Signer(client.network(), key, sender, sequence);
        return signer.signTagged(operation, deadline, UsedSequences.nonceOf(tag));
    }

    private NavigableSet<Long> numbersIn(String name) throws IOException {
        Path file = folder.resolve(name);
        var numbers = new TreeSet<Long>(Long::compareUnsigned);
        try {
            if (!Files.notExists(file)) {
                Files.readAllLines(file).forEach(line -> numbers.add(Long.parseUnsignedLong(line.strip())));
            }
        } catch (NumberFormatException e) {
            throw inDoubt(file + " is damaged");
        }
        return numbers;
    }

    private void writeNumbers(String name, NavigableSet<Long> sequences) throws IOException {
        String lines = sequences.stream()
                .map(each -> Long.toUnsignedString(each) + "\n")
                .collect(Collectors.joining());
        DurableFiles.replace(folder.resolve(name), lines.getBytes(StandardCharsets.US_ASCII));
    }

    private Optional<Request> read(Call call) throws IOException {
        if (Files.notExists(call.file)) {
            return Optional.empty();
        }
        Request request;
        try {
            request = new Request(Files.readAllBytes(call.file));
            require(request.sender().equals(sender) && request.isSigned(client.network()), "it is not as signed");
        } catch (MalformedException e) {
            throw inDoubt(call.file + " is damaged; put it back from a backup");
        }
        Likeness likeness = Likeness.of(request, call.operation, call.digests);
        if (likeness == Likeness.OTHER) {
            throw new KeyReusedException(request);
        }
        // Earlier releases kept no digests, and their keys must still give their receipts.
        if (likeness == Likeness.UNSURE && !Files.notExists(call.digests)) {
            throw unsureOf(request);
        }
        // Its writer may have been killed before it synced the folder, and a power loss would then forget the key.
        DurableFiles.syncFolder(folder);
        return Optional.of(request);
    }

    private <T> T locked(Work<T> work) throws IOException {
        Lock turn = TURNS.computeIfAbsent(folder, unused -> new ReentrantLock());
        long began = System.nanoTime();
        try {
            if (!turn.tryLock(client.timeout.toNanos(), TimeUnit.NANOSECONDS)) {
                throw inDoubt(folder + " stayed locked");
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw inDoubt("the thread was interrupted");
        }
        try (var lock = FileChannel.open(folder.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            RecordLocks.lock(lock, client.timeout.minusNanos(System.nanoTime() - began));
            return work.run();
        } finally {
            turn.unlock();
        }
    }

    static OutcomeUnknownException inDoubt(String why) {
        return new OutcomeUnknownException("the idempotency key may have paid, so do not use a new one: " + why);
    }

    private static OutcomeUnknownException unsureOf(Request request) {
        return inDoubt(
                "it was used for " + request + ", but the outbox cannot compare the sealed details; read that receipt");
    }
}
