package epochal.trust;

import static epochal.VerificationException.verifyThat;

import epochal.codec.Borsh;
import epochal.codec.Bytes;
import epochal.codec.Domains;
import epochal.codec.Fixed;
import java.util.List;
import java.util.Optional;

/** The proof that a page of one of a client's lists leaves nothing out. */
public record ListProof(SlotProof slot, Optional<Previous> previous, List<Sibling> path) {
    static final Bytes ZERO = Bytes.of(new byte[32]);

    /** A client's lists, in the order of their records. */
    public enum Kind {
        /** The entries that name any of its accounts. */
        FEED,
        /** Its accounts. */
        ACCOUNTS
    }

    /** An entry's position and the client's accounts that it names, or an account's number and none. */
    public record Item(long key, List<Long> accounts) {
        private Bytes after(Bytes chain) {
            return join(chain, Domains.hash("list item", Borsh.encode(this)));
        }
    }

    /** The last item before a page, and the value of the lowest chain before that item. */
    public record Previous(@Fixed(32) Bytes before, Item item) {}

    /** One step of a path. */
    public record Sibling(boolean isRight, @Fixed(32) Bytes hash) {}

    /** Verifies that the page is the list's first items from that key on, and is empty only if there are none. */
    public void verify(int client, Kind kind, long from, List<Item> page, LedgerHead head) {
        List<Bytes> chains = slot.chains(client, kind, head);
        verifyThat(
                previous.stream().allMatch(last -> Long.compareUnsigned(last.item.key, from) < 0)
                        && (page.isEmpty() || Long.compareUnsigned(page.get(0).key, from) >= 0),
                "the page starts elsewhere than was asked");
        Bytes node = previous.map(last -> last.item.after(last.before)).orElse(ZERO);
        for (Item item : page) {
            node = item.after(node);
        }
        for (Sibling sibling : page.isEmpty() ? List.<Sibling>of() : path) {
            node = sibling.isRight ? join(node, sibling.hash) : join(sibling.hash, node);
        }
        verifyThat(
                page.isEmpty() ? chains.indexOf(node) == 0 : chains.contains(node),
                "the page leaves something out of the list, or adds to it");
    }

    private static Bytes join(Bytes left, Bytes right) {
        return Domains.hash("list node", left.toArray(), right.toArray());
    }
}
