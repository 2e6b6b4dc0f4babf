package epochal;

import epochal.UsedSequences.Place;
import epochal.ledger.Request;
import epochal.ledger.Sender;
import epochal.transport.Scheduling;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** Finds in the log the keys that an outbox's folder lacks, because it is new, behind, or another host's. */
final class KeySearch {
    private static final int RECEIPTS_AT_ONCE = 64;

    private final Client client;
    private final Sender sender;
    private final UsedSequences used;
    /** Held while receipts are read, so that concurrent calls fetch each only once. */
    private final Lock turn = new ReentrantLock();

    KeySearch(Client client, Sender sender, UsedSequences used) {
        this.client = client;
        this.sender = sender;
        this.used = used;
    }

    /** Reads each receipt that the folder has not seen. If time runs out, the next call goes on from there. */
    void catchUp(long since, Sequences window) {
        try {
            readReceipts(since, window);
        } catch (ExecutionException e) {
            throw (RuntimeException) e.getCause();
        } catch (TimeoutException e) {
            throw behind("time ran out");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw behind("the thread was interrupted");
        }
    }

    /** Returns the first request that has the tag in that place, if its sequence is below {@code end}. */
    Optional<Request> find(Place place, String tag, long end) {
        // The tag may have come from a history that a renewal of trust has given up.
        return used.find(place, tag)
                .filter(sequence -> sequence < end)
                .map(sequence -> logged(sequence, true).orElseThrow(() -> lacksReceipt(sequence)))
                .filter(request -> place.tagIn(request).equals(tag));
    }

    private void readReceipts(long since, Sequences window)
            throws ExecutionException, InterruptedException, TimeoutException {
        long due = System.nanoTime() + client.timeout.toNanos();
        if (!turn.tryLock(client.timeout.toNanos(), TimeUnit.NANOSECONDS)) {
            throw new TimeoutException();
        }
        try {
            List<Long> batch = used.unknown(since, Math.max(window.floor(), window.next()), RECEIPTS_AT_ONCE);
            while (!batch.isEmpty()) {
                var reads = batch.stream()
                        .map(each -> CompletableFuture.supplyAsync(
                                () -> logged(each, each < window.floor()), Scheduling.WORKERS))
                        .toList();
                for (var read : reads) {
                    read.get(due - System.nanoTime(), TimeUnit.NANOSECONDS);
                }
                boolean hasFound = batch.stream().anyMatch(used::knows);
                // A gap may be half a million sequences wide, and no proof says where it ends.
                batch = used.unknown(since, hasFound ? batch.get(batch.size() - 1) : window.floor(), RECEIPTS_AT_ONCE);
            }
        } finally {
            turn.unlock();
        }
    }

    private Optional<Request> logged(long sequence, boolean isUsed) {
        Optional<Receipt> receipt;
        try {
            receipt = client.receipt(sender, sequence);
        } catch (OutcomeUnknownException | DeclinedException e) {
            // Whoever may read a sender's sequences is refused only its proofs and sets, which pay nothing anew.
            if (isForbidden(e)) {
                if (isUsed) {
                    used.passOver(sequence);
                }
                return Optional.empty();
            }
            throw behind(e.getMessage());
        }
        if (isUsed && receipt.isEmpty()) {
            throw lacksReceipt(sequence);
        }
        receipt.ifPresent(used::note);
        return receipt.map(Receipt::request);
    }

    private static boolean isForbidden(EpochalException failure) {
        return failure instanceof DeclinedException declined && declined.code().equals("FORBIDDEN");
    }

    private OutcomeUnknownException lacksReceipt(long sequence) {
        return behind("no node gave the receipt of sequence " + sequence);
    }

    private OutcomeUnknownException behind(String why) {
        return Outbox.inDoubt("the outbox has yet to read all that " + sender
                + " has sent; try again with the same key, and it reads on (" + why + ")");
    }
}
