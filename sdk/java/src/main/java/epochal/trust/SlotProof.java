package epochal.trust;

import static epochal.VerificationException.verifyThat;

import epochal.Sequences;
import epochal.codec.Borsh;
import epochal.codec.Bytes;
import epochal.ledger.Freeze;
import epochal.ledger.Sender;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Optional;

/** The leaf that holds a sender's window or a client's list, and the first leaf of the state, which says where that is. */
public record SlotProof(LeafProof header, Optional<LeafProof> leaf, CommitProof commitProof) {
    private static final int CHAINS = 7;

    private record Tables(Table clients, Table members, Table governors) {}

    /** Verifies a sender's window under a trusted head. It is empty if there is proved to be no such sender. */
    public Optional<Sequences> sequences(Sender sender, LedgerHead head) {
        int number = sender.number();
        Optional<Long> address =
                switch (sender.role()) {
                    case CLIENT -> tables(header, head).clients.window(number);
                    case OPERATOR -> tables(header, head).members.address(number, 56);
                    case RECOVERY ->
                        tables(header, head).members.address(number, 56).map(operator -> operator + 1);
                    case GOVERNOR -> tables(header, head).governors.address(number, 128);
                    case NODE -> Optional.empty();
                };
        return records(leaf, address, head).map(records -> {
            ByteBuffer window = littleEndian(records.get(0));
            long floor = window.getLong();
            long ahead = window.getLong();
            boolean hasRing = window.getLong() != 0;
            return new Sequences(floor, floor + (hasRing ? ahead : Long.SIZE - Long.numberOfLeadingZeros(ahead)));
        });
    }

    /** Verifies, from the first leaf of the state, since when the ledger has kept tags. */
    public TagsKept tagsKept(LedgerHead head) {
        header.records(0, head);
        // The rules, the governors' threshold and the default ceiling lie between the tables and the version.
        int at = Borsh.encode(Borsh.decodePrefix(Tables.class, header.leaf().toArray())).length + 116;
        ByteBuffer fields = littleEndian(header.leaf());
        if (fields.getInt(at) < TagsKept.FROM_VERSION) {
            return TagsKept.NOT_YET;
        }
        long motions = fields.getLong(at + 2 * Integer.BYTES);
        return motions == 0 ? TagsKept.ALWAYS : TagsKept.SINCE_UPGRADE;
    }

    /** Verifies which member a client is of, from the proof of its window. */
    public int member(int client, LedgerHead head) {
        return member(header, leaf, client, head);
    }

    private static int member(LeafProof header, Optional<LeafProof> leaf, int client, LedgerHead head) {
        var window = records(leaf, tables(header, head).clients.window(client), head);
        verifyThat(window.isPresent(), "it proves that there is no such sender");
        return littleEndian(window.orElseThrow().get(0)).getInt(24);
    }

    /** Verifies what the governors have frozen of a client's bank, from the three leaves that come with a balance. */
    public static Freeze governorsFreeze(List<LeafProof> leaves, int owner, LedgerHead head) {
        verifyThat(leaves.size() == 3, "the governors' freeze is not proved; upgrade the node");
        LeafProof header = leaves.get(0);
        int bank = member(header, Optional.of(leaves.get(1)), owner, head);
        List<Bytes> records = records(
                        Optional.of(leaves.get(2)), tables(header, head).members.address(bank, 56), head)
                .orElseThrow();
        ByteBuffer data = ByteBuffer.allocate(32 * records.size()).order(ByteOrder.LITTLE_ENDIAN);
        records.stream().skip(2).forEach(record -> data.put(record.toArray()));
        int at = 4 + data.getInt(0) + 16;
        // Each of three fields has a payload of this size, unless its tag is 0.
        for (int size : new int[] {8, 8, 1}) {
            at += 1 + (data.get(at) == 0 ? 0 : size);
        }
        return new Freeze(data.get(at + 72) != 0, data.get(at + 73) != 0);
    }

    /** Returns the latest values of a list's chains. The lists of a client that does not exist are empty. */
    List<Bytes> chains(int client, ListProof.Kind kind, LedgerHead head) {
        return records(leaf, tables(header, head).clients.lists(client).map(lists -> lists + 8L * kind.ordinal()), head)
                .map(records -> records.stream().skip(1).limit(CHAINS).toList())
                .orElse(List.of(ListProof.ZERO));
    }

    private static Tables tables(LeafProof header, LedgerHead head) {
        header.records(0, head);
        return Borsh.decodePrefix(Tables.class, header.leaf().toArray());
    }

    private static Optional<List<Bytes>> records(Optional<LeafProof> leaf, Optional<Long> address, LedgerHead head) {
        verifyThat(address.isPresent() == leaf.isPresent(), "the proof is not of that sender");
        return leaf.map(proof -> proof.records(address.orElseThrow(), head));
    }

    private static ByteBuffer littleEndian(Bytes bytes) {
        return ByteBuffer.wrap(bytes.toArray()).order(ByteOrder.LITTLE_ENDIAN);
    }
}
