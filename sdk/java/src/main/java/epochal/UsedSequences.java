package epochal;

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
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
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

    /** Where a request may show a tag. */
    enum Place {
        NONCE,
        /** Earlier releases left no other trace of a key. It proves nothing, since a payment may have any reference. */
        REFERENCE;

        String tagIn(Request request) {
            String nonce = request.nonce()
                    .map(it -> HexFormat.of().toHexDigits(Long.reverseBytes(it)))
                    .orElse(NO_TAG);
            if (this == NONCE) {
                return nonce;
            }
            String tag = tagOf(request.operation());
            return tag.equals(nonce) ? NO_TAG : tag;
        }
    }

    private record Shown(Place place, String tag) {}

    private final Path file;
    /** The start and the end of each run of sequences whose fate is known. No two runs touch. */
    private final NavigableMap<Long, Long> known = new TreeMap<>();
    /** The lowest sequence with each tag. */
    private final Map<Shown, Long> tags = new HashMap<>();
    /** How many of the file's bytes have been taken in. */
    private long loaded;

    UsedSequences(Path file) {
        this.file = file;
    }

    static String tagOf(UUID reference) {
        return HexFormat.of().toHexDigits(reference.getMostSignificantBits());
    }

    /** Only a payment's own reference counts. That of a return or a message may be another payment's. */
    private static String tagOf(Operation operation) {
        Operation bare = operation.bare();
        if (bare instanceof Operation.Transfers batch) {
            return tagOf(batch.transfers().get(0).reference());
        } else if (bare instanceof Operation.Hold hold) {
            return tagOf(hold.transfer().reference());
        } else if (bare instanceof Operation.Queue queue) {
            return tagOf(queue.transfer().reference());
        } else if (bare instanceof Operation.Issue issue) {
            return tagOf(issue.reference());
        }
        return bare instanceof Operation.Redeem redeem ? tagOf(redeem.reference()) : NO_TAG;
    }

    static long nonceOf(String tag) {
        return Long.reverseBytes(HexFormat.fromHexDigitsToLong(tag));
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
        append(own, own + 1, Place.NONCE.tagIn(receipt.request()), Place.REFERENCE.tagIn(receipt.request()));
    }

    /** Stops asking for a sequence. No receipt backs that, so it stays out of the file. */
    synchronized void passOver(long sequence) {
        learn(sequence, sequence + 1, NO_TAG, NO_TAG);
    }

    private void append(long start, long end, String nonce, String reference) {
        if (unknown(start, end, 1).isEmpty()) {
            return;
        }
        learn(start, end, nonce, reference);
        var options = Set.of(StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        var mode = PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
        try (var channel = FileChannel.open(file, options, mode)) {
            String line = CheckedLines.of(start + " " + end + " " + nonce + " " + reference);
            channel.write(ByteBuffer.wrap(line.getBytes(StandardCharsets.US_ASCII)));
        } catch (IOException e) {
            // The next program reads that receipt again.
        }
    }

    private void learn(long start, long end, String nonce, String reference) {
        tags.merge(new Shown(Place.NONCE, nonce), start, Math::min);
        tags.merge(new Shown(Place.REFERENCE, reference), start, Math::min);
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

    synchronized Optional<Long> find(Place place, String tag) {
        return Optional.ofNullable(tags.get(new Shown(place, tag)));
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
