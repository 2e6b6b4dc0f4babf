package epochal.trust;

import static epochal.MalformedException.require;
import static epochal.VerificationException.verifyThat;

import epochal.VerificationException;
import epochal.VerificationException.Reason;
import epochal.codec.Borsh;
import epochal.codec.Fixed;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Knows which committee to believe. It starts from a pinned checkpoint, whose digest came from outside, and only
 * moves forward, by the rules of {@code docs/formats.md}. It is safe for use by several threads.
 */
public final class LightClient {
    private static final String MAGIC = "epochal trust 1\n";
    private static final String RENEW = "start again from the digest of a recent checkpoint, from a source you trust";
    private static final int REMEMBERED_CERTIFICATES = 512;

    private record TrustFile(@Fixed(16) String magic, Checkpoint pinned, List<CertifiedCheckpoint> heard) {}

    private final Checkpoint pinned;
    private final List<CertifiedCheckpoint> heard = new ArrayList<>();
    // A block's receipts and balances share a certificate, so most need no pairing.
    private final Set<CommitProof.Qc> verified = new HashSet<>();
    private InstantSource clock;
    private Committee committee;
    private CertifiedCheckpoint rival;

    /** Starts from a checkpoint whose digest you have checked. */
    public LightClient(Checkpoint pinned, InstantSource clock) {
        this.pinned = pinned;
        this.clock = clock;
        this.committee = new Committee(pinned);
    }

    /** Reads a trust file and verifies its signatures again. Expiry and a conflict show when it is used. */
    public static LightClient fromBytes(byte[] bytes, InstantSource clock) {
        TrustFile file = Borsh.decode(TrustFile.class, bytes);
        require(file.magic.equals(MAGIC), "it is not a trust file");
        // Each checkpoint was heard before its parent expired, so the clock stands still while they are replayed.
        var client = new LightClient(file.pinned, InstantSource.fixed(Instant.EPOCH));
        try {
            file.heard.forEach(client::update);
        } catch (VerificationException e) {
            if (e.reason() != Reason.CONFLICT) {
                throw e;
            }
        }
        client.clock = clock;
        return client;
    }

    /** Returns its trust file, which keeps a conflict too. The command and the other SDKs can read it. */
    public synchronized byte[] toBytes() {
        var all = Stream.concat(heard.stream(), Stream.ofNullable(rival)).toList();
        return Borsh.encode(new TrustFile(MAGIC, pinned, all));
    }

    /** Returns the checkpoint that it started from. */
    public Checkpoint pinned() {
        return pinned;
    }

    /** Returns the checkpoint that seats the only committee that it believes. */
    public synchronized Checkpoint latest() {
        return heard.isEmpty() ? pinned : heard.get(heard.size() - 1).checkpoint();
    }

    /** Throws if it has expired or has met a conflict. */
    public synchronized void check() {
        if (rival != null) {
            throw new VerificationException(
                    Reason.CONFLICT,
                    "two checkpoints of epoch " + rival.checkpoint().epoch()
                            + " are certified; keep the trust file as evidence, and " + RENEW);
        }
        Checkpoint latest = latest();
        Duration age = Duration.between(latest.ledgerHead().time(), clock.instant());
        // A period that does not fit in a signed long never ends.
        if (latest.trustingSeconds() >= 0 && age.compareTo(Duration.ofSeconds(latest.trustingSeconds())) > 0) {
            throw new VerificationException(
                    Reason.EXPIRED, "the latest checkpoint is past its trusting period; " + RENEW);
        }
    }

    /** Moves on to the checkpoint if it is the next one, and returns whether it did. */
    public synchronized boolean update(CertifiedCheckpoint certified) {
        check();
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
        heard.add(certified);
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
