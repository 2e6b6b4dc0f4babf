package epochal;

import epochal.codec.Borsh;
import epochal.ledger.Operation;
import epochal.ledger.Outcome;
import epochal.ledger.Request;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;

/**
 * What the log has shown of a sender's used sequences, and so of its idempotency keys. A request carries its key's tag
 * as its nonce.
 *
 * <p>Each line of the file repeats a verified receipt. So any part of the file is true, and what it lacks is read from
 * the log again. It therefore needs neither a lock nor a sync.
 */
final class UsedSequences {
    private static final String NO_TAG = "-";

    /** What of a request may point to its key. */
    enum Place {
        NONCE,
        /** Earlier releases left no other trace of a key. It proves nothing, since two payments may be alike. */
        PAYMENT;

        String tagIn(Request request) {
            boolean hasTag = request.tag().isPresent();
            if (this == PAYMENT) {
                boolean showsItsKey = hasTag
                        || request.deadline().equals(Optional.of(Signer.noDeadline()))
                        || request.deadline().equals(Optional.of(Signer.noKey()));
                return showsItsKey ? NO_TAG : tagOf(request.operation());
            }
            // Only the ledger knows whether a void with a tag has used its key.
            if (hasTag && request.isVoid()) {
                return NO_TAG;
            }
            return request.nonce()
                    .map(it -> HexFormat.of().toHexDigits(Long.reverseBytes(it)))
                    .orElse(NO_TAG);
        }
    }

    private record Whole(Operation operation) {}

    private record Shown(Place place, String tag) {}

    private final Path file;
    /** The start and the end of each run of sequences whose fate is known. No two runs touch. */
    private final NavigableMap<Long, Long> known = new TreeMap<>();
    /** The sequences with each tag. */
    private final Map<Shown, List<Long>> tags = new HashMap<>();
    /** How many of the file's bytes have been taken in. */
    private long loaded;

    UsedSequences(Path file) {
        this.file = file;
    }

    static String tagOf(UUID reference) {
        return HexFormat.of().toHexDigits(reference.getMostSignificantBits());
    }

    /** Only an operation that moves money has one. */
    static String tagOf(Operation operation) {
        Operation bare = operation.bare();
        boolean pays = bare instanceof Operation.Transfers
                || bare instanceof Operation.Hold
                || bare instanceof Operation.Queue
                || bare instanceof Operation.Issue
                || bare instanceof Operation.Redeem
                || isAnswer(bare);
        return pays ? HexFormat.of().formatHex(SecretKey.sha512(Borsh.encode(new Whole(bare))), 0, Long.BYTES) : NO_TAG;
    }

    /**
     * Returns whether another order is unlikely to ask for the very same: it has the key's reference, or answers one hold
     * or payment.
     */
    static boolean isPeculiar(Operation operation, UUID reference) {
        String encoded = HexFormat.of().formatHex(Borsh.encode(new Whole(operation)));
        return isAnswer(operation.bare())
                || encoded.contains(reference.toString().replace("-", ""));
    }

    static boolean isAnswer(Operation bare) {
        return bare instanceof Operation.Accept || bare instanceof Operation.Reject || bare instanceof Operation.Return;
    }

    /** Takes in what has been appended to the file. */
    synchronized void load() {
        try (var channel = FileChannel.open(file)) {
            byte[] bytes = Channels.newInputStream(channel.position(loaded)).readAllBytes();
            loaded += new String(bytes, StandardCharsets.ISO_8859_1).lastIndexOf('\n') + 1;
            CheckedLines.sound(bytes)
                    .filter(words -> words.length > 3)
                    .forEach(words -> learn(Long.parseLong(words[0]), Long.parseLong(words[1]), words[2], words[3]));
        } catch (IOException e) {
            // The log has all that the file had.
        }
    }

    /** Takes in a verified receipt of the sender's. */
    synchronized void note(Receipt receipt) {
        long own = receipt.request().sequence();
        if (receipt.outcome() instanceof Outcome.Fenced found) {
            long start = found.floor();
            for (Outcome.UsedWord word : found.used()) {
                for (long bits = word.bits(); bits != 0; bits &= bits - 1) {
                    long used = found.floor() + 64L * word.index() + Long.numberOfTrailingZeros(bits);
                    append(start, Math.min(used, own), NO_TAG, NO_TAG);
                    start = used + 1;
                }
            }
            append(start, own, NO_TAG, NO_TAG);
        }
        String nonce = receipt.outcome() instanceof Outcome.Repeated ? NO_TAG : Place.NONCE.tagIn(receipt.request());
        // Such an answer did nothing, so the same may follow under any key.
        boolean isRefusedAnswer = receipt.outcome() instanceof Outcome.Refused
                && isAnswer(receipt.request().operation().bare());
        append(own, own + 1, nonce, isRefusedAnswer ? NO_TAG : Place.PAYMENT.tagIn(receipt.request()));
    }

    /** Stops asking for a sequence. No receipt backs that, so it stays out of the file. */
    synchronized void passOver(long sequence) {
        learn(sequence, sequence + 1, NO_TAG, NO_TAG);
    }

    private void append(long start, long end, String nonce, String payment) {
        if (unknown(start, end, 1).isEmpty()) {
            return;
        }
        learn(start, end, nonce, payment);
        var options = Set.of(StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        var mode = PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
        try (var channel = FileChannel.open(file, options, mode)) {
            String line = CheckedLines.of(start + " " + end + " " + nonce + " " + payment);
            channel.write(ByteBuffer.wrap(line.getBytes(StandardCharsets.US_ASCII)));
        } catch (IOException e) {
            // The next program reads that receipt again.
        }
    }

    private void learn(long start, long end, String nonce, String payment) {
        for (var shown : List.of(new Shown(Place.NONCE, nonce), new Shown(Place.PAYMENT, payment))) {
            if (!shown.tag.equals(NO_TAG)) {
                tags.computeIfAbsent(shown, unused -> new ArrayList<>(1)).add(start);
            }
        }
        for (var run = known.floorEntry(end); run != null && run.getValue() >= start; run = known.floorEntry(end)) {
            known.remove(run.getKey());
            start = Math.min(start, run.getKey());
            end = Math.max(end, run.getValue());
        }
        known.put(start, end);
    }

    synchronized boolean knows(long sequence) {
        var run = known.floorEntry(sequence);
        return run != null && sequence < run.getValue();
    }

    synchronized NavigableSet<Long> find(Place place, String tag) {
        return new TreeSet<>(tags.getOrDefault(new Shown(place, tag), List.of()));
    }

    /** Returns the highest sequences of a range whose fate is not known, from the highest down. */
    synchronized List<Long> unknown(long start, long end, int most) {
        var found = new ArrayList<Long>();
        for (long sequence = end - 1; sequence >= start && found.size() < most; sequence--) {
            if (knows(sequence)) {
                sequence = known.floorKey(sequence);
            } else {
                found.add(sequence);
            }
        }
        return found;
    }
}
