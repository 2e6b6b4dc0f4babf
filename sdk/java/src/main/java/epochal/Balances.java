package epochal;

import static epochal.MalformedException.require;
import static epochal.VerificationException.verifyThat;

import com.google.protobuf.ByteString;
import epochal.codec.Borsh;
import epochal.codec.Bytes;
import epochal.codec.Trailing;
import epochal.ledger.CurrencyStatus;
import epochal.ledger.Freeze;
import epochal.transport.Endpoint;
import epochal.transport.ReadBatcher;
import epochal.transport.Reads;
import epochal.transport.Verifier;
import epochal.trust.CommitProof;
import epochal.trust.LeafProof;
import epochal.trust.LedgerHead;
import epochal.trust.SlotProof;
import epochal.v1.Epochal.BalanceResponse;
import epochal.v1.Epochal.GetBalanceBatch;
import epochal.v1.Epochal.GetBalanceRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;

/** Reads accounts and currencies, and verifies them. The accounts that are read at once share batches. */
final class Balances {
    /** A currency, which is empty if there is proved to be none, under a ledger head. */
    record Supply(LedgerHead head, Optional<CurrencyStatus> status) {}

    /** A balance whose commit proof is not decoded yet, since most in a batch have the same. */
    private record Claim(LeafProof proof, @Trailing Bytes commitProof) {}

    private record Freezing(List<Integer> leaves, int owner, LedgerHead head) {}

    private final Verifier verifier;
    private final Reads reads;
    private final ReadBatcher<Long, VerifiedBalance> batcher;

    Balances(Verifier verifier, Reads reads) {
        this.verifier = verifier;
        this.reads = reads;
        batcher = new ReadBatcher<>(reads, verifier, this::attempt);
    }

    List<VerifiedBalance> read(List<Long> accounts) {
        accounts.forEach(Balances::requireAccount);
        return batcher.ask(accounts);
    }

    /** The caller must fence this, as it must {@link #supply}. */
    VerifiedBalance readAlone(long account, long atLeast) {
        requireAccount(account);
        long seen = Math.max(verifier.begin(), atLeast);
        return reads.ask(seen, endpoint -> askAlone(endpoint, seen, account));
    }

    Supply supply(int index) {
        long seen = verifier.begin();
        long account = LeafProof.FIRST_SUPPLY_ACCOUNT + index;
        return reads.ask(seen, endpoint -> {
            Claim claim =
                    claimIn(endpoint.unary().getBalance(call(account, seen).build()));
            LedgerHead head = new Checks(endpoint, seen, List.of()).head(claim);
            return new Supply(head, claim.proof.currency(account, head));
        });
    }

    private VerifiedBalance askAlone(Endpoint endpoint, long seen, long account) {
        BalanceResponse response =
                endpoint.unary().getBalance(call(account, seen).build());
        return new Checks(endpoint, seen, response.getFreezeProofList()).balance(account, response, List.of(0, 1, 2));
    }

    private void attempt(
            Endpoint endpoint, long seen, Map<Long, Long> accounts, BiConsumer<Long, VerifiedBalance> tell) {
        if (accounts.size() < 2) {
            accounts.forEach((tag, account) -> tell.accept(tag, askAlone(endpoint, seen, account)));
            return;
        }
        var batch = GetBalanceBatch.newBuilder();
        accounts.forEach((tag, account) -> batch.addCalls(call(account, seen).setTag(tag)));
        var unanswered = new HashMap<>(accounts);
        var refusals = new ArrayList<BalanceResponse>();
        endpoint.balances(batch.build(), response -> {
            var checks = new Checks(endpoint, seen, response.getLeavesList());
            for (BalanceResponse answer : response.getAnswersList()) {
                Long account = unanswered.remove(answer.getTag());
                verifyThat(account != null, "it answers a call that was not made, or answers one twice");
                if (!answer.hasProblem()) {
                    tell.accept(answer.getTag(), checks.balance(account, answer, answer.getFreezeLeavesList()));
                } else if (refusals.isEmpty()) {
                    refusals.add(answer);
                }
            }
        });
        refusals.forEach(refusal -> Endpoint.checkProblem(refusal.getProblem(), refusal.getPosition()));
    }

    private static GetBalanceRequest.Builder call(long account, long seen) {
        return GetBalanceRequest.newBuilder().setAccount(account).setMinPosition(seen);
    }

    private static Claim claimIn(BalanceResponse response) {
        Endpoint.checkProblem(response.getProblem(), response.getPosition());
        return Borsh.decode(Claim.class, response.getProof().toByteArray());
    }

    private static void requireAccount(long account) {
        require(account >= 0 && account < LeafProof.MAX_ACCOUNTS, "an account's number is below 2^40");
    }

    /** Verifies the answers in one response. What they share is verified once. */
    private final class Checks {
        private final Endpoint sender;
        private final long seen;
        private final List<ByteString> leaves;
        private final Map<Bytes, LedgerHead> heads = new HashMap<>();
        private final Map<Freezing, Freeze> freezes = new HashMap<>();

        Checks(Endpoint sender, long seen, List<ByteString> leaves) {
            this.sender = sender;
            this.seen = seen;
            this.leaves = leaves;
        }

        LedgerHead head(Claim claim) {
            return heads.computeIfAbsent(
                    claim.commitProof,
                    proof -> verifier.verifyFresh(Borsh.decode(CommitProof.class, proof.toArray()), seen, sender));
        }

        VerifiedBalance balance(long account, BalanceResponse answer, List<Integer> freezeLeaves) {
            Claim claim = claimIn(answer);
            LedgerHead head = head(claim);
            return VerifiedBalance.of(
                    claim.proof.account(account, head),
                    owner -> freezes.computeIfAbsent(new Freezing(freezeLeaves, owner, head), this::verify),
                    head);
        }

        private Freeze verify(Freezing claim) {
            List<LeafProof> proofs = claim.leaves.stream()
                    .filter(index -> index >= 0 && index < leaves.size())
                    .limit(3)
                    .map(index ->
                            Borsh.decode(LeafProof.class, leaves.get(index).toByteArray()))
                    .toList();
            return SlotProof.governorsFreeze(proofs, claim.owner, claim.head);
        }
    }
}
