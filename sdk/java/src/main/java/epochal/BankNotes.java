package epochal;

import epochal.codec.Borsh;
import epochal.codec.Bytes;
import epochal.codec.Fixed;
import epochal.codec.Variant;
import epochal.ledger.ListedCredential;
import epochal.ledger.Operation;
import epochal.transport.Endpoint;
import epochal.transport.Reads;
import epochal.transport.Verifier;
import epochal.trust.DirectoryPage;
import epochal.trust.LedgerHead;
import epochal.trust.RecordsProof;
import epochal.trust.Table;
import epochal.v1.Epochal.GetRecordsRequest;
import epochal.v1.Epochal.RecordsResponse;
import java.io.ByteArrayOutputStream;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * What one client's bank has set on its accounts, and what waits to be paid from them. The state keeps these as notes in
 * hash tables, as {@code docs/records.md} describes. So a list is proved complete by reading the whole table. That can take
 * several calls, each under a later root, which is sound because no note moves.
 */
final class BankNotes {
    private static final int HEADER_RECORDS = 127;
    private static final int PROFILE_RECORDS = 768;
    private static final long FIRST_SEGMENT_RECORDS = 128;
    private static final int MAX_RECORDS = 1024;
    private static final int SLOT_BYTES = 64;
    private static final int ALLOWANCE = 2;
    private static final int APPROVAL_RULE = 3;
    private static final int QUEUED = 5;

    private record Tables(Table first, Table second, Table third) {}

    private record Rules(
            @Fixed(72) Bytes beforeDays,
            BusinessDays days,
            @Fixed(16) Bytes afterDays) {}

    private record Archive(@Fixed(32) Bytes digest, long since) {}

    private record Waived(long first, long end) {}

    private sealed interface RollCall {}

    @Variant(0)
    private record Pending(boolean called) implements RollCall {}

    @Variant(1)
    private record Open(@Fixed(2) Bytes flags) implements RollCall {}

    @Variant(2)
    private record Requested() implements RollCall {}

    /** The ledger's header, as far as its table of profiles. */
    private record Header(
            Tables senders,
            Rules rules,
            @Fixed(44) Bytes thresholdToSince,
            RollCall rollCall,
            @Fixed(32) Bytes forfeitedToSpareRings,
            Tables enactedToSeats,
            Instant cutoff,
            @Fixed(16) Bytes holds,
            Table holdSlots,
            Table holdOrder,
            long closedAt,
            List<Archive> archives,
            long dropped,
            List<Waived> waived,
            @Fixed(24) Bytes reseatedAtToRekeyings,
            Optional<Rules> nextRules,
            long rulesRevision,
            Table motions,
            long oversight,
            Table profiles) {}

    private record Window(@Fixed(24) Bytes sequences, int member) {}

    /** It ends with the addresses of the segments of each table. */
    private record MemberProfile(
            Optional<Integer> treasury,
            @Fixed(32) Bytes digest,
            DirectoryPage.Listing listing,
            List<ListedCredential> credentials,
            List<Long> payments,
            List<Long> limits,
            List<Long> waiting) {}

    /** The rest of the key and the value follow. */
    private record Slot(Instant expires, byte tag) {
        static final int BYTES = 9;
    }

    private record AllowanceNote(
            long account, int client, Instant day, BigInteger spent, Optional<Operation.Caps> caps) {}

    private record RuleNote(long account, Operation.ApprovalRule rule) {}

    private record QueuedNote(long position, int sender, int owner) {}

    private record Verified(byte[] records, LedgerHead head) {}

    final LedgerHead head;

    private final Verifier verifier;
    private final Reads reads;
    private final int client;
    private final Instant cutoff;
    private final Optional<MemberProfile> profile;

    BankNotes(Verifier verifier, Reads reads, int client) {
        this.verifier = verifier;
        this.reads = reads;
        this.client = client;
        Verified first = read(0, HEADER_RECORDS);
        var header = Borsh.decodePrefix(Header.class, first.records);
        head = first.head;
        cutoff = header.cutoff;
        long window = header.senders.first.window(client).orElseThrow();
        int member = Borsh.decodePrefix(Window.class, read(window, 1).records).member;
        profile = header.profiles
                .address(member, PROFILE_RECORDS)
                .map(from -> Borsh.decodePrefix(MemberProfile.class, read(from, PROFILE_RECORDS).records));
    }

    static BusinessDays businessDays(Verifier verifier, Reads reads) {
        byte[] records = read(verifier, reads, 0, HEADER_RECORDS).records;
        return Borsh.decodePrefix(Header.class, records).rules.days;
    }

    AccountLimits limits(long account) {
        byte[] table = table(MemberProfile::limits);
        var allowances = new TreeMap<Integer, AccountLimits.Allowance>(Integer::compareUnsigned);
        for (AllowanceNote note : find(table, ALLOWANCE, AllowanceNote.class)) {
            if (note.account == account && note.caps.isPresent()) {
                BigInteger spent = note.day.isBefore(cutoff) ? BigInteger.ZERO : note.spent;
                allowances.put(note.client, new AccountLimits.Allowance(note.client, note.caps.get(), spent));
            }
        }
        Optional<Operation.ApprovalRule> approval = find(table, APPROVAL_RULE, RuleNote.class).stream()
                .filter(note -> note.account == account)
                .map(RuleNote::rule)
                .reduce((earlier, later) -> later);
        return new AccountLimits(
                List.copyOf(allowances.values()),
                approval,
                profile.flatMap(MemberProfile::treasury),
                head.epoch(),
                head.position());
    }

    /** Returns when each payment that would debit any of the client's accounts ends, by where it was queued. */
    Map<Long, Instant> queued() {
        byte[] table = table(MemberProfile::waiting);
        var expiries = new TreeMap<Long, Instant>();
        for (int at = 0; at < table.length; at += SLOT_BYTES) {
            byte[] slot = Arrays.copyOfRange(table, at, at + SLOT_BYTES);
            find(slot, QUEUED, QueuedNote.class).stream()
                    .filter(note -> note.owner == client)
                    .forEach(note -> expiries.put(note.position, Borsh.decodePrefix(Slot.class, slot).expires));
        }
        return expiries;
    }

    private byte[] table(Function<MemberProfile, List<Long>> which) {
        var table = new ByteArrayOutputStream();
        long size = FIRST_SEGMENT_RECORDS;
        for (long segment : profile.map(which).orElse(List.of())) {
            for (long at = 0; at < size; at += MAX_RECORDS) {
                table.writeBytes(read(segment + at, (int) Math.min(size - at, MAX_RECORDS)).records);
            }
            size *= 4;
        }
        return table.toByteArray();
    }

    private <T> List<T> find(byte[] table, int tag, Class<T> kind) {
        var found = new ArrayList<T>();
        for (int at = 0; at < table.length; at += SLOT_BYTES) {
            var slot = Borsh.decode(Slot.class, Arrays.copyOfRange(table, at, at + Slot.BYTES));
            if (slot.tag == tag && head.time().isBefore(slot.expires)) {
                found.add(Borsh.decodePrefix(kind, Arrays.copyOfRange(table, at + Slot.BYTES, at + SLOT_BYTES)));
            }
        }
        return found;
    }

    private Verified read(long from, int count) {
        return read(verifier, reads, from, count);
    }

    private static Verified read(Verifier verifier, Reads reads, long from, int count) {
        long seen = verifier.begin();
        var call = GetRecordsRequest.newBuilder()
                .setFrom(from)
                .setCount(count)
                .setMinPosition(seen)
                .build();
        return reads.ask(seen, endpoint -> {
            RecordsResponse response = endpoint.unary().getRecords(call);
            Endpoint.checkProblem(response.getProblem(), response.getPosition());
            var proof = Borsh.decode(RecordsProof.class, response.getRecords().toByteArray());
            LedgerHead proved = verifier.verifyFresh(proof.commitProof(), seen, endpoint);
            return new Verified(proof.verify(from, count, proved), proved);
        });
    }
}
