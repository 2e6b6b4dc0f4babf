package epochal.ledger;

import java.math.BigInteger;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One movement of money. It is one line in the statement of each account that it names.
 *
 * @param from empty if the money was issued, or is stake that is paid back
 * @param to empty if the money was redeemed or bonded
 * @param reference empty for stake
 * @param hold the hold that it is a step or a leg of
 * @param original the payment that it returns
 * @param index its index in its entry, as in a {@link PaymentId}; the refused transfers of a batch count too
 */
public record Movement(
        Kind kind,
        Optional<Long> from,
        Optional<Long> to,
        BigInteger amount,
        Optional<UUID> reference,
        Optional<Long> hold,
        Optional<PaymentId> original,
        int index) {
    /** Why money moved, as {@code docs/reference/formats.md} tabulates. */
    public enum Kind {
        TRANSFER(-1, 1),
        RETURN(-1, 1),
        ISSUE(0, 1),
        REDEEM(-1, 0),
        HOLD(-1, 0),
        ACCEPT(0, 1),
        REJECT(1, 0),
        EXPIRE(1, 0),
        BOND(-1, 0),
        WITHDRAW(0, 1),
        MESSAGE(0, 0),
        NET_CREDIT(0, 1),
        NET_DEBIT(-1, 0);

        private final int payerSign;
        private final int payeeSign;

        Kind(int payerSign, int payeeSign) {
            this.payerSign = payerSign;
            this.payeeSign = payeeSign;
        }
    }

    /** Returns the accounts that it names, each once. */
    public List<Long> accounts() {
        return Stream.concat(from.stream(), to.stream()).distinct().toList();
    }

    /** Returns by how much it changes that account's balance. */
    public BigInteger change(long account) {
        Optional<Long> named = Optional.of(account);
        int sign = (from.equals(named) ? kind.payerSign : 0) + (to.equals(named) ? kind.payeeSign : 0);
        return amount.multiply(BigInteger.valueOf(sign));
    }

    private Movement at(int nth) {
        return new Movement(kind, from, to, amount, reference, hold, original, nth);
    }

    static List<Movement> of(Entry.Content content) {
        if (content instanceof Entry.Expired expired) {
            return List.of(
                    step(Kind.EXPIRE, expired.hold().transfer(), expired.hold().id()));
        }
        if (!(content instanceof Entry.Executed executed)) {
            return List.of();
        }
        Operation operation = executed.request().operation();
        Outcome outcome = executed.outcome();
        boolean isDone = outcome instanceof Outcome.Done;
        if (operation instanceof Operation.Transfers batch) {
            return made(batch.transfers(), outcome);
        } else if (operation instanceof Operation.Return back && isDone) {
            return List.of(between(Kind.RETURN, back.transfer(), Optional.empty(), Optional.of(back.original())));
        } else if (operation instanceof Operation.Issue issue && isDone) {
            return List.of(oneSided(Kind.ISSUE, issue.to(), issue.amount(), Optional.of(issue.reference())));
        } else if (operation instanceof Operation.Redeem redeem && isDone) {
            return List.of(oneSided(Kind.REDEEM, redeem.from(), redeem.amount(), Optional.of(redeem.reference())));
        } else if (operation instanceof Operation.Hold hold && outcome instanceof Outcome.Held held) {
            return List.of(step(Kind.HOLD, hold.transfer(), held.hold()));
        } else if (operation instanceof Operation.Accept && outcome instanceof Outcome.Resolved resolved) {
            return legs(resolved.hold());
        } else if (operation instanceof Operation.Reject && outcome instanceof Outcome.Resolved resolved) {
            return List.of(step(
                    Kind.REJECT, resolved.hold().transfer(), resolved.hold().id()));
        } else if (operation instanceof Operation.Message message && isDone) {
            var nothing = new Transfer(message.from(), message.to(), BigInteger.ZERO, message.reference());
            return List.of(between(Kind.MESSAGE, nothing, Optional.empty(), Optional.empty()));
        } else if (operation instanceof Operation.SettleNet set && isDone) {
            return netted(set.payments());
        } else if (operation instanceof Operation.SetStake bond && outcome instanceof Outcome.Moved moved) {
            return List.of(oneSided(Kind.BOND, bond.account(), moved.amount(), Optional.empty()));
        } else if (operation instanceof Operation.Withdraw back && outcome instanceof Outcome.Moved moved) {
            return List.of(oneSided(Kind.WITHDRAW, back.account(), moved.amount(), Optional.empty()));
        }
        return List.of();
    }

    private static List<Movement> made(List<Transfer> transfers, Outcome outcome) {
        var refused = new HashSet<Integer>();
        if (outcome instanceof Outcome.PartlyRefused partly) {
            partly.refusals().forEach(each -> refused.add(each.index()));
        } else if (!(outcome instanceof Outcome.Done)) {
            return List.of();
        }
        return IntStream.range(0, transfers.size())
                .filter(index -> !refused.contains(index))
                .mapToObj(index -> between(Kind.TRANSFER, transfers.get(index), Optional.empty(), Optional.empty())
                        .at(index))
                .toList();
    }

    private static List<Movement> netted(List<Operation.QueuedPayment> payments) {
        int count = payments.size();
        return IntStream.range(0, 2 * count)
                .mapToObj(index -> {
                    Kind kind = index < count ? Kind.NET_CREDIT : Kind.NET_DEBIT;
                    return between(kind, payments.get(index % count).transfer(), Optional.empty(), Optional.empty())
                            .at(index);
                })
                .toList();
    }

    private static List<Movement> legs(PlacedHold hold) {
        Movement first = step(Kind.ACCEPT, hold.transfer(), hold.id());
        return hold.counter()
                .map(counter -> new Transfer(
                        counter.from(),
                        counter.to(),
                        counter.amount(),
                        hold.transfer().reference()))
                .map(second ->
                        List.of(first, step(Kind.TRANSFER, second, hold.id()).at(1)))
                .orElse(List.of(first));
    }

    private static Movement step(Kind kind, Transfer transfer, long hold) {
        return between(kind, transfer, Optional.of(hold), Optional.empty());
    }

    private static Movement between(Kind kind, Transfer transfer, Optional<Long> hold, Optional<PaymentId> original) {
        return new Movement(
                kind,
                Optional.of(transfer.from()),
                Optional.of(transfer.to()),
                transfer.amount(),
                Optional.of(transfer.reference()),
                hold,
                original,
                0);
    }

    private static Movement oneSided(Kind kind, long account, BigInteger amount, Optional<UUID> reference) {
        Optional<Long> from = kind.payerSign == 0 ? Optional.empty() : Optional.of(account);
        Optional<Long> to = kind.payeeSign == 0 ? Optional.empty() : Optional.of(account);
        return new Movement(kind, from, to, amount, reference, Optional.empty(), Optional.empty(), 0);
    }
}
