package epochal;

import static epochal.MalformedException.require;

import epochal.codec.Bytes;
import epochal.ledger.Motion;
import epochal.ledger.Operation;
import epochal.ledger.Outcome;
import epochal.ledger.Request;
import epochal.ledger.Sender;
import epochal.ledger.Transfer;
import epochal.transport.DurableFiles;
import epochal.trust.TagsKept;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Pays under your own idempotency keys, so that a rerun after a crash pays once.
 *
 * <p>It stores each signed request under its key before it is sent, and sends the same bytes whenever the key is used
 * again. Each request carries a tag of its key, and the ledger executes only the first with each. So a folder that has
 * forgotten a key, or never had it, gets that key's first outcome. Threads, processes, the command and the other SDKs may
 * share the folder. It syncs two files for each payment: to send thousands a second, use a {@link Signer}.
 *
 * <p>If the network began before protocol version 3, or from an export, it takes no new key until {@code epochal outbox
 * import} has run.
 */
public final class Outbox {
    private static final int MAX_KEY_BYTES = 100;
    /** How often a request may lose its sequence to others of the same sender before the call gives up. */
    private static final int MAX_RACES = 16;

    /** The tag whose use says that the ledger has all of the sender's keys. */
    private static final UUID ALL_IMPORTED = referenceOf("\0imported");
    /** An import rejects the hold whose number is this plus an old sequence. */
    private static final long IMPORTED = 1L << 62;
    /** Only a client may do that. Any other sender's import is one of these, which is late. */
    private static final List<Operation> LATE_IMPORTS =
            List.of(new Operation.CancelKeyChange(), new Operation.Approve(new Motion.EarlyClose(-1)));
    /** Its deadline is this many microseconds, plus twice the old sequence, and one more if that is unread. */
    private static final long LATE = 1L << 48;
    /** Is added to an old sequence whose receipt the import has not seen. */
    private static final long UNREAD = 1L << 61;

    private static final SecureRandom RANDOM = new SecureRandom();

    /** What is asked for under one key, and the files and the tag of that key. */
    private record Call(Path file, Path digests, UUID tag, Operation operation) {
        /** Under protocol version 2, a request had only the first half of the tag, as its nonce. */
        boolean isKeyOf(Request request) {
            return request.nonce().equals(Optional.of(Long.reverseBytes(tag.getMostSignificantBits())));
        }
    }

    private final Client client;
    private final SigningKey key;
    private final Sender sender;
    private final Path root;
    private final OutboxFolder folder;
    /** Held while the ledger is asked whether it has all keys, so that concurrent calls ask only once. */
    private final Lock asking = new ReentrantLock();

    Outbox(Client client, Path root, SigningKey key, Sender sender) throws IOException {
        this.client = client;
        this.root = root;
        this.key = key;
        this.sender = sender;
        String name = client.network().toString().substring(0, 16) + "-"
                + sender.toString().replace(':', '-');
        folder = new OutboxFolder(Files.createDirectories(root.resolve(name)).toRealPath(), client.timeout);
        DurableFiles.syncFolder(folder.resolve(".."));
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
        var call = new Call(
                folder.resolve(Bytes.of(name) + ".request"),
                folder.resolve(Bytes.of(name) + ".details"),
                referenceOf(idempotencyKey),
                operation);
        Optional<Request> lost = Optional.empty();
        for (int races = 0; races <= MAX_RACES; races++) {
            Request request = request(call, lost.isPresent() ? lost.get().deadline() : deadline, lost);
            lost = Optional.of(request);
            Optional<Receipt> first = firstAfter(call, request);
            if (first.isEmpty()) {
                continue;
            }
            Request logged = first.get().request();
            if (logged.equals(request)) {
                return first.get();
            }
            if (logged.isVoid() && !request.isVoid()) {
                throw new CalledOffException(first.get());
            }
            folder.locked(() -> adopt(call, logged, Optional.of(request)));
        }
        throw lostEveryRace();
    }

    /** Sends the request. Returns the receipt of the key's first request, or nothing if this one lost a race. */
    private Optional<Receipt> firstAfter(Call call, Request request) throws IOException {
        try {
            return Optional.of(firstOf(send(call, request)));
        } catch (SequenceTakenException e) {
            Request taker = e.receipt().request();
            return call.isKeyOf(taker) && !taker.isVoid() ? Optional.of(firstOf(e.receipt())) : Optional.empty();
        } catch (CalledOffException e) {
            if (e.receipt().request().tag().isPresent()) {
                return Optional.of(firstOf(e.receipt()));
            }
            // A plain void ends one request. The key ends only if no other has used it, and once none can.
            getReady();
            return Optional.of(firstOf(sendVoid(call.tag, Optional.empty())));
        }
    }

    /** Fails unless the ledger has all of the sender's keys, since one that it lacks may have paid. */
    private void getReady() throws IOException {
        if (folder.isReady()) {
            return;
        }
        OutboxFolder.await(asking, client.timeout, "another call is still asking the ledger");
        try {
            if (!folder.isReady()) {
                checkLedgerHasAllKeys();
                folder.writeReady();
            }
        } finally {
            asking.unlock();
        }
    }

    private void checkLedgerHasAllKeys() throws IOException {
        TagsKept kept = client.standing(sender).tags();
        if (kept == TagsKept.NOT_YET) {
            throw inDoubt("the ledger keeps keys only from protocol version 3 on; have the governors run"
                    + " `epochal governor allow-version`, and after the next close run `epochal outbox import`");
        }
        // An export numbers members and governors anew, so only a client has keys from before it.
        boolean hasOlderNetwork = sender.role() == Sender.Role.CLIENT
                && new String(client.network().toArray(), StandardCharsets.ISO_8859_1).endsWith("export");
        if ((kept == TagsKept.ALWAYS && !hasOlderNetwork)
                || sendVoid(ALL_IMPORTED, Optional.of(longAgo())).outcome() instanceof Outcome.Repeated) {
            return;
        }
        if (hasOlderNetwork || !beganWithTags()) {
            throw inDoubt("the ledger may lack keys that " + sender + " used before protocol version 3 or before an"
                    + " export; run `epochal outbox import --sender " + sender + "` once, with every outbox that it has"
                    + " used");
        }
        // So no other folder need follow the checkpoints back.
        sendVoid(ALL_IMPORTED, Optional.empty());
    }

    /** Returns whether genesis says so. Nodes may have lost its checkpoint, and an import is then the way on. */
    private boolean beganWithTags() {
        try {
            return client.firstVersion() >= TagsKept.FROM_VERSION;
        } catch (OutcomeUnknownException | DeclinedException e) {
            return false;
        }
    }

    /** Returns the deadline of a void that only asks. No two are alike, so none gets an earlier one's receipt. */
    private static Instant longAgo() {
        return Instant.EPOCH.plus(RANDOM.nextLong(1L << 48), ChronoUnit.MICROS);
    }

    /** Sends a void with that tag, which calls its key off for good. A late one uses no key up, and only asks. */
    private Receipt sendVoid(UUID tag, Optional<Instant> deadline) throws IOException {
        for (int races = 0; races <= MAX_RACES; races++) {
            long sequence = folder.freeSequence(client.sequences(sender));
            try {
                return client.submit(sign(tag, sequence, new Operation.Void(), deadline));
            } catch (SequenceTakenException e) {
                // The next sequence may be free.
            }
        }
        throw lostEveryRace();
    }

    /** Follows a repeat to the request that it repeats, and an import's request to the old one. */
    private Receipt firstOf(Receipt receipt) {
        Receipt claim = receipt;
        if (receipt.outcome() instanceof Outcome.Repeated repeated) {
            if (repeated.first() >= Outcome.Repeated.INHERITED) {
                throw inDoubt("sequence " + (repeated.first() - Outcome.Repeated.INHERITED)
                        + " of an earlier network used it before the export; read that receipt and, if it is an"
                        + " import's, which is always refused, that of the sequence which it names");
            }
            claim = receiptOfFirst(repeated.first());
        }
        Optional<Long> old = importedSequence(claim.request());
        if (old.isPresent() && old.get() >= UNREAD) {
            throw inDoubt("it was signed as sequence " + (old.get() - UNREAD) + " of an earlier network, or of a part"
                    + " of the log that its import could not read; look there for that receipt");
        }
        return old.map(this::receiptOfFirst).orElse(claim);
    }

    private static Optional<Long> importedSequence(Request request) {
        if (request.tag().isEmpty()) {
            return Optional.empty();
        }
        if (request.operation() instanceof Operation.Reject reject && reject.hold() >= IMPORTED) {
            return Optional.of(reject.hold() - IMPORTED);
        }
        Instant lowest = Instant.EPOCH.plus(LATE, ChronoUnit.MICROS);
        return request.deadline()
                .filter(it -> LATE_IMPORTS.contains(request.operation()))
                .filter(it -> !it.isBefore(lowest) && it.isBefore(lowest.plus(LATE, ChronoUnit.MICROS)))
                .map(it -> ChronoUnit.MICROS.between(lowest, it))
                .map(named -> named / 2 + named % 2 * UNREAD);
    }

    private Receipt receiptOfFirst(long sequence) {
        try {
            return client.receipt(sender, sequence).orElseThrow(() -> new OutcomeUnknownException("no node gave it"));
        } catch (OutcomeUnknownException e) {
            throw inDoubt("sequence " + sequence + " has used it, and its receipt cannot be read: " + e.getMessage());
        }
    }

    /**
     * If the sender's key has been replaced since the request was signed, a twin under the present key is given its
     * sequence. Only one of the two can settle, and the twin is then known by its tag.
     */
    private Receipt send(Call call, Request request) {
        try {
            return client.submit(request);
        } catch (DeclinedException e) {
            if (!e.code().equals("WRONG_KEY") || request.key().equals(key.publicKey())) {
                throw e;
            }
        }
        try {
            client.submit(twin(call, request));
        } catch (SequenceTakenException e) {
            // It may have gone to the first of the two.
        }
        return client.submit(request);
    }

    /** Returns the request that the folder has under the key, or else a new one. */
    private Request request(Call call, Optional<Instant> deadline, Optional<Request> lost) throws IOException {
        Optional<Request> stored = stored(call);
        boolean isLive = stored.isPresent() && !stored.equals(lost);
        // The ledger guards a request only if that has a tag, and once it has all keys. Any other only fetches a
        // receipt.
        if (isLive
                && ((stored.get().tag().isPresent() && folder.isReady())
                        || client.receipt(sender, stored.get().sequence()).isPresent())) {
            return stored.get();
        }
        getReady();
        if (isLive) {
            return stored.get().tag().isPresent() ? stored.get() : twin(call, stored.get());
        }
        if (stored.isEmpty()) {
            checkOtherNetworks(call);
        }
        Sequences window = client.sequences(sender);
        return folder.locked(() -> {
            Optional<Request> own = read(call);
            return own.isPresent() && !own.equals(lost) ? own.get() : signAndReserve(call, deadline, window);
        });
    }

    /** An export can lack the old network's last payments, and its members may have settled those by hand. */
    private void checkOtherNetworks(Call call) throws IOException {
        try (var folders =
                Files.newDirectoryStream(root, "*-" + sender.toString().replace(':', '-'))) {
            for (Path other : folders) {
                Path file = other.resolve(call.file.getFileName());
                if (Files.exists(file) && !Files.isSameFile(other, folder.path())) {
                    throw inDoubt(file + " shows that it was used on another network, whose payments an export may have"
                            + " brought here; only if that one was not, move that file away,"
                            + " or its whole folder if the networks are unrelated");
                }
            }
        }
    }

    private Request twin(Call call, Request request) {
        Operation operation = request.details()
                .<Operation>map(details -> new Operation.Detailed(details, request.operation()))
                .orElse(request.operation());
        return sign(call.tag, request.sequence(), operation, request.deadline());
    }

    private Optional<Request> stored(Call call) throws IOException {
        try {
            // Whoever stored it may still be syncing it, so even this read takes the lock.
            return folder.locked(() -> read(call));
        } catch (KeyReusedException e) {
            if (isFirst(e.stored)) {
                throw e;
            }
            // Another folder may have used the key first, for this very operation.
            getReady();
            Instant longAgo = longAgo();
            Receipt receipt = firstOf(sendVoid(call.tag, Optional.of(longAgo)));
            Request first = receipt.request();
            if (first.isVoid()) {
                throw first.deadline().equals(Optional.of(longAgo)) ? e : new CalledOffException(receipt);
            }
            return folder.locked(() -> {
                adopt(call, first, Optional.of(e.stored));
                return read(call);
            });
        }
    }

    /** Returns whether a stored request is the key's first, as far as the ledger can tell. */
    private boolean isFirst(Request stored) {
        // Release 486dc0ef takes an import's request for the key's first, and stores it.
        return importedSequence(stored).isEmpty()
                && client.receipt(sender, stored.sequence())
                        .filter(own -> own.request().equals(stored) && !(own.outcome() instanceof Outcome.Repeated))
                        .isPresent();
    }

    /** Stores the key's first request in place of the folder's own. */
    private Request adopt(Call call, Request first, Optional<Request> own) throws IOException {
        if (own.isPresent()) {
            folder.release(own.get());
        }
        DurableFiles.replace(call.file, first.toBytes());
        return first;
    }

    private Request signAndReserve(Call call, Optional<Instant> deadline, Sequences window) throws IOException {
        long sequence = folder.freeSequence(window);
        NavigableSet<Long> reserved = folder.reserved().tailSet(window.floor(), true);
        reserved.add(sequence);
        Request request = sign(call.tag, sequence, call.operation, deadline);
        Likeness.keepDigest(call.operation, call.digests);
        // In the other order, a crash between the two would leave a gap that nothing fills.
        DurableFiles.replace(call.file, request.toBytes());
        folder.writeReserved(reserved);
        return request;
    }

    /** The tag follows a deadline, so a request with none gets a far one. */
    private Request sign(UUID tag, long sequence, Operation operation, Optional<Instant> deadline) {
        var body = new Request.Body(
                sender,
                sequence,
                operation,
                Optional.of(deadline.orElse(Signer.noDeadline())),
                Optional.of(Long.reverseBytes(tag.getMostSignificantBits())),
                Optional.of(Long.reverseBytes(tag.getLeastSignificantBits())));
        return Signer.sign(key, client.network(), body);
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
        if (likeness == Likeness.UNSURE) {
            throw unsureOf(request);
        }
        // Its writer may have been killed before it synced the folder, and a power loss would then forget the key.
        DurableFiles.syncFolder(folder.path());
        return Optional.of(request);
    }

    /** That is final for the bytes that were signed, but another caller may sign again under the same key. */
    private static OutcomeUnknownException lostEveryRace() {
        return new OutcomeUnknownException("it lost every race for a sequence; call again with the same key");
    }

    static OutcomeUnknownException inDoubt(String why) {
        return new OutcomeUnknownException("the idempotency key may have paid, so do not use a new one: " + why);
    }

    private static OutcomeUnknownException unsureOf(Request request) {
        return inDoubt("it was used for " + request + ", but the outbox cannot compare the sealed details;"
                + " read that receipt or, if there is none, call the key off with `epochal void --idempotency-key`");
    }
}
