package epochal;

import epochal.UsedSequences.Place;
import epochal.ledger.Operation;
import epochal.ledger.Request;
import epochal.ledger.Sender;
import epochal.transport.Scheduling;
import epochal.trust.TagsKept;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Finds in the log the keys that the ledger does not keep: those of earlier releases, and those from before protocol
 * version 3. A folder may lack them because it is new, behind, or another host's. Once the ledger keeps keys, the search
 * has a fixed end.
 */
final class KeySearch {
    private static final int RECEIPTS_AT_ONCE = 64;
    /** How far a sender can run ahead of its lowest unused sequence. */
    private static final long SEQUENCE_WINDOW = 1 << 19;

    private final Client client;
    private final SigningKey key;
    private final Sender sender;
    private final OutboxFolder folder;
    private final UsedSequences used;
    /** Held while receipts are read, so that concurrent calls fetch each only once. */
    private final Lock turn = new ReentrantLock();

    KeySearch(Client client, SigningKey key, Sender sender, OutboxFolder folder, UsedSequences used) {
        this.folder = folder;
        this.client = client;
        this.key = key;
        this.sender = sender;
        this.used = used;
    }

    /**
     * Reads each receipt that may show a key which neither the folder nor the ledger has. If time runs out, the next call
     * goes on from there.
     */
    void catchUp(Client.Standing standing) throws IOException {
        Sequences window = standing.window();
        long next = Math.max(window.floor(), window.next());
        long end = folder.locked(() -> {
            begin(window);
            if (standing.tags() != TagsKept.NOT_YET && !folder.ledgerKeepsKeys()) {
                endSearch(next, standing.tags());
            }
            return Math.min(next, folder.numberIn("ended").orElse(next));
        });
        long since = folder.numberIn("since").orElse(0L);
        String why;
        boolean isGone = false;
        try {
            readReceipts(since, end, window.floor());
            return;
        } catch (ExecutionException e) {
            if (!(e.getCause() instanceof OutcomeUnknownException || e.getCause() instanceof DeclinedException)) {
                throw (RuntimeException) e.getCause();
            }
            why = e.getCause().getMessage();
            isGone = e.getCause() instanceof OutcomeUnknownException unknown && unknown.code.equals("HISTORY_MISSING");
        } catch (TimeoutException e) {
            why = "time ran out";
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            why = "the thread was interrupted";
        }
        List<Long> unread = used.unknown(since, Math.min(end, window.floor()), 1);
        if (unread.isEmpty() || !isGone || (standing.tags() != TagsKept.ALWAYS && unread.get(0) >= known())) {
            throw behind(why, unread);
        }
        // Only a release that is older than the network itself could have left a key there, or else another folder.
        bound("since", unread.get(0) + 1);
    }

    /** What was signed before a move may yet get any sequence of the window. */
    private void endSearch(long next, TagsKept kept) throws IOException {
        if (kept == TagsKept.ALWAYS) {
            folder.writeNumbers("ended", List.of(next));
        } else {
            folder.writeNumbers("ended", List.of(next + SEQUENCE_WINDOW));
        }
    }

    /** Returns the sequence below which an earlier release's folder has all of its own requests. */
    private long known() throws IOException {
        return folder.numberIn("known").orElse(0L);
    }

    private void bound(String name, long sequence) throws IOException {
        folder.locked(() -> {
            folder.writeNumbers(name, List.of(sequence));
            return null;
        });
    }

    /** Returns the first request that has the key's nonce. */
    Optional<Request> withNonce(String tag) {
        // The tag may have come from a history that a renewal of trust has given up.
        return used.find(Place.NONCE, tag).stream()
                .findFirst()
                .map(this::logged)
                .filter(request -> Place.NONCE.tagIn(request).equals(tag));
    }

    /**
     * Returns the last request for this payment that shows no key, unless the folder has it under some key. Programs
     * may repeat a payment that is not peculiar, so that counts only where the folder may have lost its own. Of
     * answers, it is the first that the folder lacks, so that a {@code since} just above it hides no other.
     */
    Optional<Request> likePayment(UUID reference, Operation operation) throws IOException {
        boolean isPeculiar = UsedSequences.isPeculiar(operation, reference);
        long start = Math.max(folder.numberIn("since").orElse(0L), isPeculiar ? 0 : known());
        long end = isPeculiar ? Long.MAX_VALUE : folder.numberIn("began").orElse(0L);
        NavigableSet<Long> like =
                used.find(Place.PAYMENT, UsedSequences.tagOf(operation)).subSet(Math.min(start, end), true, end, false);
        boolean isAnswer = UsedSequences.isAnswer(operation.bare());
        for (long sequence : isAnswer || like.isEmpty() ? like : List.of(like.last())) {
            Request logged = logged(sequence);
            if (!(isAnswer && hasKeysNonce(logged)) && !folder.holds(logged)) {
                return Optional.of(logged);
            }
        }
        return Optional.empty();
    }

    /** Only an external key signs a random nonce, and a key that this process can read is not one. */
    private boolean hasKeysNonce(Request request) {
        return request.nonce().isPresent()
                && key instanceof SecretKey
                && request.key().equals(key.publicKey());
    }

    String adviceToSkip(long sequence) {
        return "write " + (sequence + 1) + " into " + folder.resolve("since")
                + "; after that, any key from up to there that the folder has lost, or that another folder has paid,"
                + " can pay twice";
    }

    /**
     * A folder that has requests before it has begun is an earlier release's, and knows its keys as far as its last
     * signing. Its lowest reservation is the floor of that moment, so even an old backup doubts what came after it.
     */
    private void begin(Sequences window) throws IOException {
        NavigableSet<Long> began = folder.numbersIn("began");
        if (began.isEmpty()) {
            NavigableSet<Long> reserved = folder.numbersIn("reserved");
            try (var requests = Files.newDirectoryStream(folder.path(), "*.request")) {
                if (!reserved.isEmpty()
                        && folder.numbersIn("known").isEmpty()
                        && requests.iterator().hasNext()) {
                    folder.writeNumbers("known", reserved.headSet(reserved.first(), true));
                }
            }
            began.add(Math.max(window.floor(), window.next()));
            folder.writeNumbers("began", began);
        }
    }

    private void readReceipts(long since, long end, long floor)
            throws ExecutionException, InterruptedException, TimeoutException {
        long due = System.nanoTime() + client.timeout.toNanos();
        if (!turn.tryLock(client.timeout.toNanos(), TimeUnit.NANOSECONDS)) {
            throw new TimeoutException();
        }
        try {
            List<Long> batch = used.unknown(since, end, RECEIPTS_AT_ONCE);
            while (!batch.isEmpty()) {
                var reads = batch.stream()
                        .map(each ->
                                CompletableFuture.supplyAsync(() -> logged(each, each < floor), Scheduling.WORKERS))
                        .toList();
                // Each read ends by itself, and can then say why it failed.
                for (var read : reads) {
                    read.get();
                }
                boolean hasFound = batch.stream().anyMatch(used::knows);
                long lowest = batch.get(batch.size() - 1);
                long below = hasFound
                        ? lowest
                        : CompletableFuture.supplyAsync(
                                        () -> startOfGap(Math.max(floor, since), lowest), Scheduling.WORKERS)
                                .get(due - System.nanoTime(), TimeUnit.NANOSECONDS);
                batch = used.unknown(since, below, RECEIPTS_AT_ONCE);
                if (!batch.isEmpty() && System.nanoTime() - due > 0) {
                    throw new TimeoutException();
                }
            }
        } finally {
            turn.unlock();
        }
    }

    /** Returns where the unused sequences below {@code top} begin. It bisects, since no proof says where a gap ends. */
    private long startOfGap(long bottom, long top) {
        long start = bottom;
        long end = top;
        long first = start;
        while (start < end) {
            if (isAnyUsed(first, end - 1)) {
                start = first + 1;
            } else {
                end = first;
            }
            first = (start + end) / 2;
        }
        return end;
    }

    private boolean isAnyUsed(long first, long last) {
        try {
            return client.receiptThrough(sender, first, last).isPresent();
        } catch (DeclinedException e) {
            if (e.code().equals("FORBIDDEN")) {
                return true;
            }
            throw e;
        }
    }

    private Request logged(long sequence) {
        return logged(sequence, true).orElseThrow(() -> lacksReceipt(sequence));
    }

    private Optional<Request> logged(long sequence, boolean isUsed) {
        Optional<Receipt> receipt;
        try {
            receipt = client.receipt(sender, sequence);
        } catch (DeclinedException e) {
            // Whoever may read a sender's sequences is refused only its proofs and sets, which pay nothing anew.
            if (e.code().equals("FORBIDDEN")) {
                if (isUsed) {
                    used.passOver(sequence);
                }
                return Optional.empty();
            }
            throw e;
        }
        if (isUsed && receipt.isEmpty()) {
            throw lacksReceipt(sequence);
        }
        receipt.ifPresent(used::note);
        return receipt.map(Receipt::request);
    }

    private static OutcomeUnknownException lacksReceipt(long sequence) {
        return new OutcomeUnknownException("no node gave the receipt of sequence " + sequence);
    }

    private OutcomeUnknownException behind(String why, List<Long> unread) {
        String advice = unread.isEmpty()
                ? ""
                : "; if the receipt of sequence " + unread.get(0) + " is gone for good, " + adviceToSkip(unread.get(0));
        return Outbox.inDoubt("the outbox has yet to read all that " + sender
                + " has sent; try again with the same key, and it reads on (" + why + ")" + advice);
    }
}
