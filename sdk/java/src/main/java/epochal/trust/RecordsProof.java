package epochal.trust;

import static epochal.VerificationException.verifyThat;
import static epochal.trust.LeafProof.DEPTH;
import static epochal.trust.LeafProof.RECORDS_PER_LEAF;

import epochal.codec.Borsh;
import epochal.codec.Bytes;
import epochal.codec.Domains;
import java.util.ArrayDeque;
import java.util.List;

/** The whole leaves that hold some consecutive records, and the siblings above the first and the last of them. */
public record RecordsProof(List<Bytes> records, List<Bytes> firstPath, List<Bytes> lastPath, CommitProof commitProof) {
    /** The records of the state's first leaf, which has the network's rules. */
    public static final int FIRST_LEAF = RECORDS_PER_LEAF;

    private record Header(Table clients, Table members, Table governors, long epochSeconds) {}

    /** Verifies a proof of the first leaf, and returns the length of an epoch. */
    public long epochSeconds(LedgerHead head) {
        return Borsh.decodePrefix(Header.class, verify(0, FIRST_LEAF, head)).epochSeconds;
    }

    /** Verifies it under a trusted head, and returns the bytes of just those records. */
    public byte[] verify(long from, int count, LedgerHead head) {
        int skipped = Math.floorMod(from, RECORDS_PER_LEAF);
        int leaves = (skipped + count + RECORDS_PER_LEAF - 1) / RECORDS_PER_LEAF;
        verifyThat(
                records.size() == leaves * RECORDS_PER_LEAF && firstPath.size() == DEPTH && lastPath.size() == DEPTH,
                "the proof has the wrong number of records or hashes");
        var level = new ArrayDeque<Bytes>();
        for (int leaf = 0; leaf < leaves; leaf++) {
            level.add(Domains.hash("state leaf", joined(leaf * RECORDS_PER_LEAF, RECORDS_PER_LEAF)));
        }
        for (int height = 0; height < DEPTH; height++) {
            if ((from / RECORDS_PER_LEAF >> height & 1) == 1) {
                level.addFirst(firstPath.get(height));
            }
            if (level.size() % 2 == 1) {
                level.add(lastPath.get(height));
            }
            for (int pairs = level.size() / 2; pairs > 0; pairs--) {
                level.add(LeafProof.parent(level.remove(), level.remove()));
            }
        }
        verifyThat(
                List.copyOf(level).equals(List.of(head.stateRoot())),
                "the proof does not lead to the certified state root");
        return joined(skipped, count);
    }

    private byte[] joined(int first, int count) {
        return Bytes.of(records.subList(first, first + count).stream()
                        .map(Bytes::toArray)
                        .toArray(byte[][]::new))
                .toArray();
    }
}
