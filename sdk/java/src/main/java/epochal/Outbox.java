package epochal;

import epochal.codec.Borsh;
import epochal.core.Call;
import epochal.core.Failures;
import epochal.core.Message;
import epochal.core.Pure;
import epochal.ledger.Entry;
import epochal.ledger.Operation;
import epochal.ledger.Sender;
import epochal.ledger.Transfer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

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
    private static final AtomicLong NUMBERS = new AtomicLong();

    private final Client client;
    private final Path folder;
    private final SigningKey key;
    private final Sender sender;
    /** By this the library asks for the signatures of a key that it does not hold. */
    private final long number = NUMBERS.incrementAndGet();
    /** How many calls may yet ask for one. */
    private int calls;

    Outbox(Client client, Path folder, SigningKey key, Sender sender) throws IOException {
        this.client = client;
        this.folder = Files.createDirectories(folder.toAbsolutePath());
        this.key = key;
        this.sender = sender;
    }

    /** Returns a reference that follows from an idempotency key, so that a rerun builds the same operation. */
    public static UUID referenceOf(String idempotencyKey) {
        return Pure.REFERENCE_OF.with().text(idempotencyKey).compute().read(UUID.class);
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
        // Earlier releases wrote a question mark for half a character, so such a key is in doubt and not malformed.
        String written = new String(idempotencyKey.getBytes(StandardCharsets.UTF_8), StandardCharsets.UTF_8);
        if (!written.equals(idempotencyKey)) {
            throw new OutcomeUnknownException(
                    "the idempotency key has half a character, so it is not used. Release 0.4.0 and earlier took it"
                            + " for \"" + written + "\", so use that key only if one of them may have paid this order",
                    null);
        }
        Message call =
                Call.SUBMIT_ONCE.with().path(folder).hash(client.network()).value(Sender.class, sender);
        if (key instanceof SecretKey secret) {
            call.u8(0).raw(secret.seed());
        } else {
            call.u8(1).u64(number).hash(key.publicKey());
        }
        call.text(idempotencyKey)
                .counted(Borsh.encode(Operation.class, operation))
                .option(Sealer.textDigestOf(operation), Message::hash)
                .option(deadline, (to, time) -> to.value(Instant.class, time));
        countCall(1);
        try {
            return new Receipt(Failures.withFiles(() -> client.call(call)).read(Entry.class));
        } finally {
            countCall(-1);
        }
    }

    /** The client holds the key only while it is in use, since a program may make an outbox for each payment. */
    private synchronized void countCall(int change) {
        calls += change;
        client.keys.compute(number, (unused, held) -> calls > 0 ? key : null);
    }
}
