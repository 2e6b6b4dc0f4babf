package epochal.trust;

import static epochal.VerificationException.verifyThat;

import epochal.VerificationException;
import epochal.codec.Borsh;
import epochal.codec.Bytes;
import epochal.codec.Domains;
import epochal.codec.Fixed;
import epochal.ledger.Seat;
import java.math.BigInteger;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.bouncycastle.crypto.bls.BLS12_381G1;
import org.bouncycastle.crypto.bls.BLS12_381G2;
import org.bouncycastle.crypto.bls.BLS12_381G2Point;
import org.bouncycastle.crypto.bls.BLS12_381Pairing;
import org.bouncycastle.crypto.bls.BLS12_381Serialization;
import org.bouncycastle.crypto.bls.BLS12_381SubgroupCheck;
import org.bouncycastle.crypto.bls.Fp12Element;
import org.bouncycastle.crypto.hash2curve.HashToCurveProfile;
import org.bouncycastle.crypto.hash2curve.HashToEllipticCurve;
import org.bouncycastle.math.ec.ECCurve;
import org.bouncycastle.math.ec.ECPoint;

/**
 * The validators that a checkpoint seats, ready to check their signatures.
 *
 * <p>Bouncy Castle's own BLS schemes have signatures in G2, and ours are in G1. So the verification of
 * draft-irtf-cfrg-bls-signature is composed here from its hash to the curve, subgroup check and pairing.
 */
final class Committee {
    private static final int MAX_SEATS = 1280;
    private static final String TAG = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
    private static final ECCurve G1 = BLS12_381G1.createCurve();

    private record CheckpointVote(long epoch, @Fixed(32) Bytes digest) {}

    private record Vote(
            CommitProof.VoteData data, @Fixed(32) Bytes checkpoint) {}

    private final Bytes network;
    private final Bytes checkpointDigest;
    private final long epoch;
    private final List<Seat> seats;
    private final List<BLS12_381G2Point> keys;
    private final BigInteger quorumStake;

    Committee(Checkpoint seatedBy) {
        network = seatedBy.network();
        checkpointDigest = seatedBy.digest();
        epoch = seatedBy.epoch() + 1;
        seats = seatedBy.next();
        verifyThat(!seats.isEmpty() && seats.size() <= MAX_SEATS, "a committee has 1 to 1280 seats");
        var nodeKeys = new HashSet<Bytes>();
        long lastMember = -1;
        for (Seat seat : seats) {
            long member = Integer.toUnsignedLong(seat.member());
            verifyThat(member > lastMember, "the seats are out of order");
            verifyThat(seat.stake() != 0 && nodeKeys.add(seat.nodeKey()), "a seat lacks stake, or its own node key");
            lastMember = member;
        }
        // The ledger checked that each key is in the subgroup, along with its proof of possession.
        keys = seats.stream()
                .map(seat -> point(() -> BLS12_381Serialization.decompressG2(
                        seat.votingKey().bls().toArray())))
                .toList();
        quorumStake = stake(IntStream.range(0, seats.size()))
                .shiftLeft(1)
                .divide(BigInteger.valueOf(3))
                .add(BigInteger.ONE);
    }

    void verify(CommitProof.Qc qc) {
        CommitProof.VoteData vote = qc.voteData();
        verifyThat(vote.epoch() == epoch && vote.view() != 0, "the vote is not of a view in this committee's epoch");
        verify("vote", new Vote(vote, checkpointDigest), qc.quorum());
    }

    void verify(CertifiedCheckpoint certified) {
        Checkpoint checkpoint = certified.checkpoint();
        verifyThat(
                checkpoint.network().equals(network) && checkpoint.epoch() == epoch,
                "the checkpoint does not close this committee's epoch");
        verify("checkpoint", new CheckpointVote(epoch, checkpoint.digest()), certified.quorum());
    }

    private void verify(String purpose, Record message, QuorumSignature quorum) {
        verifyThat(quorum.signers().size() == (seats.size() + 7) / 8, "the signers are not of this committee");
        BitSet signers = BitSet.valueOf(quorum.signers().toArray());
        verifyThat(signers.length() <= seats.size(), "it names a signer that has no seat");
        verifyThat(stake(signers.stream()).compareTo(quorumStake) >= 0, "its signers hold less than a quorum");

        ECPoint signature = point(
                () -> BLS12_381Serialization.decompressG1(quorum.signature().toArray(), G1));
        verifyThat(BLS12_381SubgroupCheck.isInG1Subgroup(signature), "the signature is not in the subgroup");
        BLS12_381G2Point key =
                signers.stream().mapToObj(keys::get).reduce(BLS12_381G2Point.INFINITY, BLS12_381G2Point::add);
        verifyThat(!key.isInfinity(), "the signers' keys cancel");

        ECPoint hashed = HashToEllipticCurve.getInstance(HashToCurveProfile.BLS12_381_G1_XMD_SHA_256_SSWU_RO, TAG)
                .hashToCurve(Domains.frame(network, purpose, Borsh.encode(message)));
        Fp12Element product = BLS12_381Pairing.multiPair(
                new ECPoint[] {signature, hashed},
                new BLS12_381G2Point[] {BLS12_381G2.getGenerator().negate(), key});
        verifyThat(product.equals(Fp12Element.ONE), "the signature does not verify");
    }

    private BigInteger stake(IntStream indices) {
        return indices.mapToObj(index -> Borsh.unsigned(seats.get(index).stake()))
                .reduce(BigInteger.ZERO, BigInteger::add);
    }

    private static <T> T point(Supplier<T> decompress) {
        try {
            return decompress.get();
        } catch (IllegalArgumentException e) {
            throw new VerificationException(VerificationException.Reason.INVALID, "a key or signature is not a point");
        }
    }
}
