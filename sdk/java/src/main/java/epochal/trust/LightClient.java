package epochal.trust;

import static epochal.MalformedException.require;
import static epochal.VerificationException.verifyThat;

import epochal.VerificationException;
import epochal.VerificationException.Reason;
import epochal.codec.Borsh;
import epochal.codec.Bytes;
import epochal.codec.Fixed;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * Knows which committee to believe. It starts from a pinned checkpoint, whose digest came from outside, and only
 * moves forward, by the rules of {@code docs/formats.md}. It is safe for use by several threads.
 */
public final class LightClient {
    private static final String MAGIC = "epochal trust 1\n";
    private static final String RENEW = "start again from the digest of a recent checkpoint, from a source you trust";
    private static final int REMEMBERED_CERTIFICATES = 512;

    private record Heard(Instant at, CertifiedCheckpoint certified) {
        Checkpoint checkpoint() {
            return certified.checkpoint();
        }
    }

    private record TrustFile(
            @Fixed(16) String magic, Checkpoint pinned, Instant renewedAt, List<Heard> heard, List<Bytes> digests) {
        static TrustFile decode(byte[] bytes) {
            TrustFile file = Borsh.decode(TrustFile.class, bytes);
            require(file.magic.equals(MAGIC), "it is not a trust file");
            return file;
        }
    }

    private Checkpoint pinned;
    private Instant renewedAt = Instant.EPOCH;
    private final List<Heard> heard = new ArrayList<>();
    // Those that it has started from or taken, which outlast their checkpoints.
    private final Set<Bytes> digests = new LinkedHashSet<>();
    // A block's receipts and balances share a certificate, so most need no pairing.
    private final Set<CommitProof.Qc> verified = new HashSet<>();
    private final InstantSource clock;
    private Committee committee;
    private CertifiedCheckpoint rival;
    private volatile boolean hasChangedHistory;

    /** Starts from a checkpoint whose digest you have checked. */
    public LightClient(Checkpoint pinned, InstantSource clock) {
        this.pinned = pinned;
        this.clock = clock;
        this.committee = new Committee(pinned);
        digests.add(pinned.digest());
    }

    /** Reads a trust file and verifies its signatures again. Expiry and a conflict show when it is used. */
    public static LightClient fromBytes(byte[] bytes, InstantSource clock) {
        TrustFile file = TrustFile.decode(bytes);
        var client = new LightClient(file.pinned, clock);
        client.renewedAt = file.renewedAt;
        client.digests.clear();
        client.digests.addAll(file.digests);
        try {
            file.heard.forEach(each -> client.take(each.certified, each.at));
        } catch (VerificationException e) {
            if (e.reason() != Reason.CONFLICT) {
                throw e;
            }
        }
        return client;
    }

    /** Returns its trust file, which keeps a conflict too. The command and the other SDKs can read it. */
    public synchronized byte[] toBytes() {
        Stream<Heard> last = Stream.ofNullable(rival).map(certified -> new Heard(Instant.EPOCH, certified));
        List<Heard> all = Stream.concat(heard.stream(), last).toList();
        return Borsh.encode(new TrustFile(MAGIC, pinned, renewedAt, all, List.copyOf(digests)));
    }

    /**
     * Takes a digest that came from outside, and returns whether it was new. A new one is pinned if its checkpoint is
     * held, and is otherwise refused.
     */
    public synchronized boolean obey(Bytes digest) {
        if (digests.contains(digest)) {
            return false;
        }
        for (int nth = 0; nth <= heard.size(); nth++) {
            if (held(pinned.epoch() + nth).digest().equals(digest)) {
                pin(nth);
                return digests.add(digest);
            }
        }
        throw new VerificationException(
                Reason.OVERRULED,
                "the trust file holds no checkpoint with the digest " + digest + ", and may follow another history;"
                        + " start from that digest with `epochal trust renew`, or move the file aside");
    }

    /** Takes in what others have saved to a shared trust file: later checkpoints, a conflict or a renewal. */
    public synchronized void merge(byte[] bytes) {
        TrustFile file = TrustFile.decode(bytes);
        if (file.pinned.equals(held(file.pinned.epoch()))
                || file.heard.stream().anyMatch(each -> each.checkpoint().equals(pinned))) {
            digests.addAll(file.digests);
            pin(file.pinned.epoch() - pinned.epoch());
            if (pinned.equals(file.pinned)) {
                renewedAt = later(renewedAt, file.renewedAt);
            }
            try {
                file.heard.forEach(each -> take(each.certified, each.at));
            } catch (VerificationException e) {
                // A conflict is kept, and the rest of a branch that is overruled is of no use.
            }
            return;
        }
        // The file has been renewed from a digest, which outranks all that was heard here.
        LightClient renewed = fromBytes(bytes, clock);
        if (renewed.rival == null
                && renewed.hasExpired(clock.instant())
                && renewed.latest().epoch() < pinned.epoch()) {
            digests.addAll(file.digests);
            return;
        }
        Checkpoint common =
                renewed.held(Math.min(latest().epoch(), renewed.latest().epoch()));
        hasChangedHistory |= common != null && !common.equals(held(common.epoch()));
        digests.clear();
        digests.addAll(file.digests);
        pinned = renewed.pinned;
        renewedAt = renewed.renewedAt;
        committee = renewed.committee;
        rival = renewed.rival;
        heard.clear();
        heard.addAll(renewed.heard);
        verified.clear();
    }

    /** Returns whether a renewal of its trust file has taken the place of a checkpoint that it held. */
    public boolean hasChangedHistory() {
        return hasChangedHistory;
    }

    /** Returns the checkpoint that it holds for that epoch, if any. */
    public synchronized Optional<Checkpoint> checkpointOf(long epoch) {
        return Optional.ofNullable(held(epoch));
    }

    /** Returns the digest of the checkpoint that it holds for that epoch, if any. */
    public synchronized Optional<Bytes> digestOf(long epoch) {
        return checkpointOf(epoch).map(Checkpoint::digest);
    }

    /** Returns whether it holds a checkpoint of that epoch with another digest. */
    public synchronized boolean contradicts(long epoch, Bytes digest) {
        return held(epoch) != null && !held(epoch).digest().equals(digest);
    }

    /** Returns the latest checkpoint that is pinned: it was given, or has been held for a trusting period. */
    public synchronized Checkpoint pinned() {
        return pinned;
    }

    /** Returns the checkpoint that seats the only committee that it believes. */
    public synchronized Checkpoint latest() {
        return heard.isEmpty() ? pinned : heard.get(heard.size() - 1).checkpoint();
    }

    /** Throws if it has expired or has met a conflict. */
    public synchronized void check() {
        check(clock.instant());
    }

    private void check(Instant now) {
        if (rival != null) {
            throw new VerificationException(
                    Reason.CONFLICT,
                    "two checkpoints of epoch " + rival.checkpoint().epoch()
                            + " are certified; keep the trust file as evidence, and " + RENEW);
        }
        if (hasExpired(now)) {
            throw new VerificationException(
                    Reason.EXPIRED, "the latest checkpoint is past its trusting period; " + RENEW);
        }
    }

    private boolean hasExpired(Instant now) {
        Instant stated = latest().ledgerHead().time();
        if (heard.isEmpty()) {
            return isOver(later(stated, renewedAt), pinned.trustingSeconds(), now);
        }
        // A checkpoint that is dated ahead must not keep trust alive while nobody is looking.
        long period = latest().trustingSeconds();
        return isOver(stated, period, now) || isOver(heard.get(heard.size() - 1).at, period, now);
    }

    /** A period that does not fit in a signed long never ends. */
    private static boolean isOver(Instant start, long seconds, Instant now) {
        return seconds >= 0 && Duration.between(start, now).compareTo(Duration.ofSeconds(seconds)) > 0;
    }

    private static Instant later(Instant one, Instant other) {
        return one.isAfter(other) ? one : other;
    }

    /** Moves on to the checkpoint if it is the next one, and returns whether it did. */
    public synchronized boolean update(CertifiedCheckpoint certified) {
        Instant now = clock.instant();
        check(now);
        // Of the periods that are stated the longest counts, so a forger cannot shorten it.
        long period = heard.stream()
                .map(each -> each.checkpoint().trustingSeconds())
                .reduce(pinned.trustingSeconds(), BinaryOperator.maxBy(Long::compareUnsigned));
        pin(heard.stream().filter(each -> isOver(each.at, period, now)).count());
        return take(certified, now);
    }

    /** Pins so many more checkpoints, which also settles a conflict among them. */
    private void pin(long count) {
        if (count > 0) {
            pinned = heard.get((int) count - 1).checkpoint();
            renewedAt = Instant.EPOCH;
            heard.subList(0, (int) count).clear();
            if (rival != null && rival.checkpoint().epoch() <= pinned.epoch()) {
                rival = null;
            }
        }
    }

    private boolean take(CertifiedCheckpoint certified, Instant now) {
        check(Instant.EPOCH);
        Checkpoint checkpoint = certified.checkpoint();
        long epoch = checkpoint.epoch();
        if (Long.compareUnsigned(epoch, pinned.epoch()) < 0 || checkpoint.equals(held(epoch))) {
            return false;
        }
        Checkpoint parent = held(epoch - 1);
        verifyThat(
                parent == null || !checkpoint.recoversFrom(parent),
                "no committee signed it; if the network has been recovered, " + RENEW);
        if (epoch == pinned.epoch()
                || (parent == pinned && !checkpoint.previous().equals(pinned.digest()))) {
            throw new VerificationException(Reason.OVERRULED, "it contradicts the pinned checkpoint");
        } else if (parent == null) {
            throw new VerificationException(Reason.BEHIND, "its parent has not been heard");
        } else if (!checkpoint.previous().equals(parent.digest())) {
            throw new VerificationException(Reason.DIVERGES, "it follows another checkpoint");
        }
        if (held(epoch) != null) {
            new Committee(parent).verify(certified);
            rival = certified;
            check();
        }
        committee.verify(certified);
        committee = new Committee(checkpoint);
        // A clock that is wrongly in the past must not make a checkpoint old.
        Instant earliest = heard.isEmpty() ? pinned.ledgerHead().time() : heard.get(heard.size() - 1).at;
        heard.add(new Heard(later(now, earliest), certified));
        verified.clear();
        return true;
    }

    /** Returns the ledger head that the proof makes final. */
    public synchronized LedgerHead verify(CommitProof proof) {
        check();
        LedgerHead head;
        if (proof instanceof CommitProof.Qc qc) {
            verifyThat(qc.voteData().commits().isPresent(), "the certificate commits nothing");
            head = qc.voteData().commits().get().ledgerHead();
        } else {
            head = ((CommitProof.Closing) proof).ledgerHead();
        }
        Checkpoint latest = latest();
        long newestKnown = proof instanceof CommitProof.Qc ? latest.epoch() + 1 : latest.epoch();
        if (Long.compareUnsigned(head.epoch(), newestKnown) > 0) {
            throw new VerificationException(Reason.BEHIND, "it rests on a checkpoint that has not been heard");
        } else if (head.equals(latest.ledgerHead())) {
            return head;
        } else if (head.epoch() != newestKnown) {
            throw new VerificationException(Reason.RETIRED, "the committee that certified it has retired");
        }
        if (!(proof instanceof CommitProof.Qc qc)) {
            throw new VerificationException(Reason.INVALID, "the checkpoint has another ledger head");
        }
        if (!verified.contains(qc)) {
            committee.verify(qc);
            if (verified.size() == REMEMBERED_CERTIFICATES) {
                verified.clear();
            }
            verified.add(qc);
        }
        return head;
    }

    private Checkpoint held(long epoch) {
        long nth = epoch - pinned.epoch();
        if (nth < 0 || nth > heard.size()) {
            return null;
        }
        return nth == 0 ? pinned : heard.get((int) nth - 1).checkpoint();
    }
}
