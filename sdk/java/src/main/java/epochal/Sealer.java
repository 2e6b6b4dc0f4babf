package epochal;

import epochal.codec.Borsh;
import epochal.codec.Bytes;
import epochal.core.Answer;
import epochal.core.Message;
import epochal.core.Pure;
import epochal.ledger.Details;
import epochal.ledger.Operation;
import epochal.ledger.Sender;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;

/**
 * Seals the details of one sender's payments to the two banks and the overseer. {@code docs/reference/formats.md}
 * has the scheme.
 *
 * <p>It may be kept. If its directory has gone out of date, the ledger refuses a request as {@code WRONG_RECIPIENTS},
 * though the old keys can still read it in the log.
 */
public record Sealer(Bytes network, Sender sender, Directory directory) {
    /** The digest of each text that was sealed here, by its seal's commitment, for as long as that is in use. */
    private static final Map<Bytes, Bytes> TEXT_DIGESTS = Collections.synchronizedMap(new WeakHashMap<>());

    /** Adds the reason and the sealed text to an operation. The banks are the members of its two accounts. */
    public Operation.Detailed seal(Operation operation, Optional<String> reason, byte[] text, int bank, int otherBank) {
        Answer answer = Pure.SEAL
                .with()
                .hash(network)
                .value(Sender.class, sender)
                .counted(Borsh.encode(Operation.class, operation))
                .option(reason, Message::text)
                .counted(text)
                .value(Directory.class, directory)
                .u32(bank)
                .u32(otherBank)
                .compute();
        var sealed = (Operation.Detailed) answer.read(Operation.class);
        TEXT_DIGESTS.put(
                commitmentOf(sealed).orElseThrow(), answer.option(Answer::hash).orElseThrow());
        return sealed;
    }

    /** Returns the digest by which an outbox compares the operation's sealed text, if that was sealed here. */
    static Optional<Bytes> textDigestOf(Operation operation) {
        return commitmentOf(operation).map(TEXT_DIGESTS::get);
    }

    private static Optional<Bytes> commitmentOf(Operation operation) {
        return operation instanceof Operation.Detailed detailed
                ? detailed.details().sealed().map(Details.Sealed::commitment)
                : Optional.empty();
    }
}
