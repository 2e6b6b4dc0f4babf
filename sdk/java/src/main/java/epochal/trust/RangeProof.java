package epochal.trust;

import epochal.codec.Bytes;
import epochal.core.Pure;
import epochal.ledger.Entry;
import java.util.List;

/** The hashes on either side of some consecutive entries in the log tree, which is that of RFC 6962. */
public record RangeProof(List<Bytes> before, List<Bytes> after) {
    /** Verifies entries under a trusted head. An entry's hash covers its position, so there are no gaps. */
    public void verify(List<Entry> entries, LedgerHead head) {
        Pure.VERIFY_ENTRIES
                .with()
                .value(Responses.ProvedEntries.class, new Responses.ProvedEntries(entries, this))
                .value(LedgerHead.class, head)
                .compute();
    }
}
