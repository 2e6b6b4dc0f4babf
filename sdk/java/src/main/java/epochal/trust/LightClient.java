package epochal.trust;

import static epochal.MalformedException.require;

import epochal.codec.Borsh;
import epochal.codec.Bytes;
import epochal.codec.Fixed;
import epochal.core.Make;
import epochal.core.Message;
import epochal.core.Method;
import epochal.core.NativeObject;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;

/**
 * Knows which committee to believe. It starts from a pinned checkpoint, whose digest came from outside, and only
 * moves forward, by the rules of {@code docs/reference/verifying.md}. It is safe for use by several threads.
 */
public final class LightClient {
    private static final String MAGIC = "epochal trust 1\n";

    private record Heard(Instant at, CertifiedCheckpoint certified) {}

    private record Saved(Checkpoint pinned, Instant renewedAt, List<Heard> heard) {}

    private record TrustFile(@Fixed(16) String magic, Saved saved, List<Bytes> digests) {}

    private final NativeObject trust;
    /** Those that it has started from, which outlast their checkpoints. */
    private final List<Bytes> digests;

    private final InstantSource clock;

    /** Starts from a checkpoint whose digest you have checked. */
    public LightClient(Checkpoint pinned, InstantSource clock) {
        this(Make.TRUST.with().value(Checkpoint.class, pinned), List.of(pinned.digest()), clock);
    }

    private LightClient(Message make, List<Bytes> digests, InstantSource clock) {
        this.trust = NativeObject.of(make);
        this.digests = digests;
        this.clock = clock;
    }

    /** Reads a trust file and verifies its signatures again. Expiry and a conflict show when it is used. */
    public static LightClient fromBytes(byte[] bytes, InstantSource clock) {
        TrustFile file = Borsh.decode(TrustFile.class, bytes);
        require(file.magic.equals(MAGIC), "it is not a trust file");
        return new LightClient(Make.LOADED_TRUST.with().value(Saved.class, file.saved), file.digests, clock);
    }

    /** Returns its trust file, which keeps a conflict too. The command and the other SDKs can read it. */
    public byte[] toBytes() {
        return Borsh.encode(
                new TrustFile(MAGIC, trust.call(Method.Trust.SAVED.with()).read(Saved.class), digests));
    }

    /** Returns the checkpoint that it holds for that epoch, if any. */
    public Optional<Checkpoint> checkpointOf(long epoch) {
        return trust.call(Method.Trust.HELD.with().u64(epoch)).option(held -> held.read(Checkpoint.class));
    }

    /** Returns the digest of the checkpoint that it holds for that epoch, if any. */
    public Optional<Bytes> digestOf(long epoch) {
        return checkpointOf(epoch).map(Checkpoint::digest);
    }

    /** Returns whether it holds a checkpoint of that epoch with another digest. */
    public boolean contradicts(long epoch, Bytes digest) {
        return digestOf(epoch).filter(held -> !held.equals(digest)).isPresent();
    }

    /** Returns the latest checkpoint that is pinned: it was given, or has been held for a trusting period. */
    public Checkpoint pinned() {
        return trust.call(Method.Trust.PINNED.with()).read(Checkpoint.class);
    }

    /** Returns the checkpoint that seats the only committee that it believes. */
    public Checkpoint latest() {
        return trust.call(Method.Trust.LATEST.with()).read(Checkpoint.class);
    }

    /** Throws if it has expired or has met a conflict. */
    public void check() {
        trust.call(now(Method.Trust.CHECK.with()));
    }

    /** Moves on to the checkpoint if it is the next one, and returns whether it did. */
    public boolean update(CertifiedCheckpoint certified) {
        return trust.call(now(Method.Trust.UPDATE.with().value(CertifiedCheckpoint.class, certified)))
                .bool();
    }

    /** Returns the ledger head that the proof makes final. */
    public LedgerHead verify(CommitProof proof) {
        return trust.call(now(Method.Trust.VERIFY_COMMIT.with().value(CommitProof.class, proof)))
                .read(LedgerHead.class);
    }

    private Message now(Message method) {
        return method.bool(true).value(Instant.class, clock.instant());
    }
}
