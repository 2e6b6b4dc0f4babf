package epochal.trust;

import static epochal.VerificationException.verifyThat;

import epochal.codec.Bytes;
import epochal.codec.Domains;
import epochal.codec.Fixed;
import epochal.ledger.Account;
import epochal.ledger.CurrencyStatus;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;

/** A leaf of the state tree, and its siblings up to the root. */
public record LeafProof(@Fixed(512) Bytes leaf, List<Bytes> path) {
    /** Every account's number is below this. */
    public static final long MAX_ACCOUNTS = 1L << 40;

    /** The currency with index i is read as if it were the account with this number plus i. */
    public static final long FIRST_SUPPLY_ACCOUNT = 1L << 48;

    /** The most currencies that a ledger has. */
    public static final int MAX_CURRENCIES = 256;

    private static final int FIRST_CURRENCY_ADDRESS = 128;
    static final int DEPTH = 37;
    static final int RECORDS_PER_LEAF = 16;
    private static final int RECORD_BYTES = 32;

    private record Node(Bytes left, Bytes right, Bytes hash) {}

    /** Nodes that were lately hashed, since the paths of one state have their upper parts in common. */
    private static final AtomicReferenceArray<Node> RECENT = new AtomicReferenceArray<>(4096);

    /** Verifies an account under a trusted head. It is empty if there is proved to be none. */
    public Optional<Account> account(long number, LedgerHead head) {
        verifyThat(number >= 0 && number < MAX_ACCOUNTS, "the proof is not of an account");
        return recordAt(MAX_ACCOUNTS + number, head).filter(Account::isIn).map(Account::fromRecord);
    }

    /** Verifies the currency with that supply account. It is empty if there is proved to be none. */
    public Optional<CurrencyStatus> currency(long supplyAccount, LedgerHead head) {
        long index = supplyAccount - FIRST_SUPPLY_ACCOUNT;
        verifyThat(index >= 0 && index < MAX_CURRENCIES, "the proof is not of a currency");
        return recordAt(FIRST_CURRENCY_ADDRESS + index, head).map(CurrencyStatus::fromRecord);
    }

    static Bytes parent(Bytes left, Bytes right) {
        int place = Math.floorMod(2 * left.hashCode() + right.hashCode(), RECENT.length());
        Node node = RECENT.get(place);
        if (node == null || !node.left.equals(left) || !node.right.equals(right)) {
            node = new Node(left, right, Domains.hash("state node", left.toArray(), right.toArray()));
            RECENT.set(place, node);
        }
        return node.hash;
    }

    private Optional<byte[]> recordAt(long address, LedgerHead head) {
        byte[] record = records(address, head).get(0).toArray();
        return Arrays.equals(record, new byte[RECORD_BYTES]) ? Optional.empty() : Optional.of(record);
    }

    /** Returns the verified records from that address to the end of the leaf. */
    List<Bytes> records(long address, LedgerHead head) {
        verifyThat(path.size() == DEPTH, "the proof has the wrong number of hashes");
        Bytes node = Domains.hash("state leaf", leaf.toArray());
        long index = address / RECORDS_PER_LEAF;
        for (Bytes sibling : path) {
            node = index % 2 == 0 ? parent(node, sibling) : parent(sibling, node);
            index /= 2;
        }
        verifyThat(node.equals(head.stateRoot()), "the proof does not lead to the certified state root");
        byte[] bytes = leaf.toArray();
        return IntStream.range(Math.floorMod(address, RECORDS_PER_LEAF), RECORDS_PER_LEAF)
                .mapToObj(nth -> Bytes.of(Arrays.copyOfRange(bytes, nth * RECORD_BYTES, (nth + 1) * RECORD_BYTES)))
                .toList();
    }
}
