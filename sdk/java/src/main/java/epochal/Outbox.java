package epochal;

import static epochal.MalformedException.require;

import epochal.UsedSequences.Place;
import epochal.codec.Bytes;
import epochal.ledger.Operation;
import epochal.ledger.Outcome;
import epochal.ledger.Request;
import epochal.ledger.Sender;
import epochal.ledger.Transfer;
import epochal.transport.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.UUID;

/**
 * Pays under your own idempotency keys, so that a rerun after a crash pays once.
 *
 * <p>It stores each signed request under its key before it is sent, and sends the same bytes whenever the key is used
 * again. Each request carries a tag of its key, and the ledger executes only the first with each. So a folder that has
 * forgotten a key, or never had it, gets that key's first outcome. Threads, processes, the command and the other SDKs may
 * share the folder. It syncs two files for each payment: to send thousands a second, use a {@link Signer}.
 */
public final class Outbox {
    private static final int MAX_KEY_BYTES = 100;
    /** How often a request may lose its sequence to others of the same sender before the call gives up. */
    private static final int MAX_RACES = 16;

    private static final SecureRandom RANDOM = new SecureRandom();

    /** What is asked for under one key, and the files and the tag of that key. */
    private record Call(Path file, Path digests, UUID tag, Operation operation) {
        String nonce() {
            return UsedSequences.tagOf(tag);
        }
    }

    private final Client client;
    private final SigningKey key;
    private final Sender sender;
    private final Path root;
    private final OutboxFolder folder;
    private final UsedSequences used;
    private final KeySearch search;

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
        used = new UsedSequences(folder.resolve("used"));
        search = new KeySearch(client, key, sender, folder, used);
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
            return Optional.of(firstOf(note(send(call, request))));
        } catch (SequenceTakenException e) {
            Request taker = note(e.receipt()).request();
            boolean isOfKey = Place.NONCE.tagIn(taker).equals(call.nonce()) && !taker.isVoid();
            return isOfKey ? Optional.of(firstOf(e.receipt())) : Optional.empty();
        } catch (CalledOffException e) {
            // A void ends one request. The key ends only if no other has used it, and once none can.
            boolean isPlain = note(e.receipt()).request().tag().isEmpty();
            search.catchUp(client.standing(sender));
            if (search.withNonce(call.nonce()).isPresent()) {
                return Optional.empty();
            }
            return Optional.of(
                    isPlain && folder.ledgerKeepsKeys() ? voidKey(call, Optional.empty()) : firstOf(e.receipt()));
        }
    }

    /**
     * Sends a void with the key's tag, which calls the key off for good. A late one uses no key up, and only asks. Returns
     * the receipt of the key's first request, or else the void's.
     */
    private Receipt voidKey(Call call, Optional<Instant> deadline) throws IOException {
        for (int races = 0; races <= MAX_RACES; races++) {
            long sequence = folder.freeSequence(client.sequences(sender));
            try {
                return firstOf(client.submit(sign(call, true, sequence, new Operation.Void(), deadline)));
            } catch (SequenceTakenException e) {
                // The next sequence may be free.
            }
        }
        throw lostEveryRace();
    }

    private Receipt firstOf(Receipt receipt) {
        if (!(receipt.outcome() instanceof Outcome.Repeated repeated)) {
            return receipt;
        }
        if (repeated.first() >= Outcome.Repeated.INHERITED) {
            throw inDoubt("sequence " + (repeated.first() - Outcome.Repeated.INHERITED)
                    + " of an earlier network used it before the export; read that receipt");
        }
        try {
            return client.receipt(sender, repeated.first())
                    .orElseThrow(() -> new OutcomeUnknownException("no node gave it"));
        } catch (OutcomeUnknownException e) {
            throw inDoubt(
                    "sequence " + repeated.first() + " has used it, and its receipt cannot be read: " + e.getMessage());
        }
    }

    private Receipt note(Receipt receipt) {
        if (receipt.request().tag().isEmpty()) {
            used.note(receipt);
        }
        return receipt;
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
            client.submit(twin(call, request.tag().isPresent(), request));
        } catch (SequenceTakenException e) {
            // It may have gone to the first of the two.
        }
        return client.submit(request);
    }

    /** Returns the request that the folder or the log has under the key, or else a new one. */
    private Request request(Call call, Optional<Instant> deadline, Optional<Request> lost) throws IOException {
        Optional<Request> stored = stored(call);
        boolean isLive = stored.isPresent() && !stored.equals(lost);
        used.load();
        // The ledger guards a request that has a tag. Under a sequence that is used, any can only fetch a receipt.
        if (isLive
                && (stored.get().tag().isPresent()
                        || used.knows(stored.get().sequence())
                        || stored.map(Request::sequence).equals(lost.map(Request::sequence)))) {
            return stored.get();
        }
        Client.Standing standing = client.standing(sender);
        if (isLive
                && Long.compareUnsigned(
                                stored.get().sequence(), standing.window().floor())
                        < 0) {
            return stored.get();
        }
        search.catchUp(standing);
        if (stored.isEmpty()) {
            checkOtherNetworks(call);
        }
        Optional<Request> logged = search.withNonce(call.nonce());
        Optional<Request> untagged =
                logged.isPresent() ? Optional.empty() : search.likePayment(call.tag, call.operation);
        return folder.locked(() -> {
            Optional<Request> own = read(call);
            Optional<Request> live = own.equals(lost) ? Optional.empty() : own;
            if (live.isPresent() && used.knows(live.get().sequence())) {
                return live.get();
            }
            if (untagged.isPresent() && Likeness.of(untagged.get(), call.operation, call.digests) != Likeness.OTHER) {
                throw inDoubt(untagged.get() + " is the same payment, is not in the folder, and does not show its key;"
                        + " only if your books show that it was another payment, "
                        + search.adviceToSkip(untagged.get().sequence()));
            }
            if (logged.isPresent()) {
                return recall(call, logged.get(), own, live);
            }
            return live.isPresent() ? guarded(call, live.get()) : signAndReserve(call, deadline, standing.window());
        });
    }

    /** An export carries no key that has no tag, so only the sender's folder for the old network knows those. */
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

    /** A request that was stored with no tag is sent as a twin that has one, if the ledger takes that. */
    private Request guarded(Call call, Request stored) throws IOException {
        return stored.tag().isEmpty() && folder.ledgerKeepsKeys() ? twin(call, true, stored) : stored;
    }

    private Request twin(Call call, boolean hasTag, Request request) {
        Operation operation = request.details()
                .<Operation>map(details -> new Operation.Detailed(details, request.operation()))
                .orElse(request.operation());
        return sign(call, hasTag, request.sequence(), operation, request.deadline());
    }

    private Optional<Request> stored(Call call) throws IOException {
        try {
            // Whoever stored it may still be syncing it, so even this read takes the lock.
            return folder.locked(() -> read(call));
        } catch (KeyReusedException e) {
            if (isFirst(e.stored)) {
                throw e;
            }
            // Another folder may have used the key first, for this very operation. No two questions are alike.
            Instant longAgo = Instant.EPOCH.plus(RANDOM.nextLong(1L << 48), ChronoUnit.MICROS);
            Receipt receipt = voidKey(call, Optional.of(longAgo));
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
    private boolean isFirst(Request stored) throws IOException {
        return stored.tag().isEmpty()
                || !folder.ledgerKeepsKeys()
                || client.receipt(sender, stored.sequence())
                        .filter(own -> own.request().equals(stored) && !(own.outcome() instanceof Outcome.Repeated))
                        .isPresent();
    }

    /** Stores a request that the log has under the key, in place of any that has no entry. */
    private Request recall(Call call, Request logged, Optional<Request> own, Optional<Request> live)
            throws IOException {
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
            folder.release(live.get());
        }
        DurableFiles.replace(call.file, logged.toBytes());
        return logged;
    }

    /** Stores the key's first request in place of the folder's own. */
    private Request adopt(Call call, Request first, Optional<Request> own) throws IOException {
        if (own.isPresent()) {
            folder.release(own.get());
        }
        // With no file of digests, another's sealed details would pass for those of an earlier release's request.
        if (first.details().isPresent()
                && !first.details().equals(own.flatMap(Request::details))
                && Files.notExists(call.digests)) {
            DurableFiles.replace(call.digests, new byte[0]);
        }
        DurableFiles.replace(call.file, first.toBytes());
        return first;
    }

    private Request signAndReserve(Call call, Optional<Instant> deadline, Sequences window) throws IOException {
        long sequence = folder.freeSequence(window);
        NavigableSet<Long> reserved = folder.numbersIn("reserved").tailSet(window.floor(), true);
        reserved.add(sequence);
        Request request = sign(call, folder.ledgerKeepsKeys(), sequence, call.operation, deadline);
        Likeness.keepDigest(call.operation, call.digests);
        // In the other order, a crash between the two would leave a gap that nothing fills.
        DurableFiles.replace(call.file, request.toBytes());
        folder.writeNumbers("reserved", reserved);
        return request;
    }

    /** A ledger that takes no tag gets half of it as the nonce. Either follows a deadline, so none becomes a far one. */
    private Request sign(Call call, boolean hasTag, long sequence, Operation operation, Optional<Instant> deadline) {
        var body = new Request.Body(
                sender,
                sequence,
                operation,
                Optional.of(deadline.orElse(Signer.noDeadline())),
                Optional.of(Long.reverseBytes(call.tag.getMostSignificantBits())),
                hasTag ? Optional.of(Long.reverseBytes(call.tag.getLeastSignificantBits())) : Optional.empty());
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
        // Earlier releases kept no digests, and their keys must still give their receipts.
        if (likeness == Likeness.UNSURE && !Files.notExists(call.digests)) {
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
        return inDoubt(
                "it was used for " + request + ", but the outbox cannot compare the sealed details; read that receipt");
    }
}
