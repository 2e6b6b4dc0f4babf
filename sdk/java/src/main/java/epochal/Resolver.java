package epochal;

import epochal.codec.Borsh;
import epochal.codec.Bytes;
import epochal.codec.Domains;
import epochal.ledger.Entry;
import epochal.ledger.Operation;
import epochal.ledger.Operation.QueuedPayment;
import epochal.ledger.Outcome;
import epochal.ledger.Transfer;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Finds queued payments that can settle together. Entries and balances go in, and a set comes out. It is for one thread.
 *
 * <p>The search is the Rust SDK's, after Bech and Soramäki (2001). It starts from the whole queue. While an account
 * would be short, it drops that account's smallest payment that ends the shortfall, or else its largest. It then adds
 * back whatever still fits.
 */
public final class Resolver {
    private static final Comparator<Transfer> LEG_ORDER = Comparator.comparing(Transfer::from, Long::compareUnsigned)
            .thenComparing(Transfer::to, Long::compareUnsigned)
            .thenComparing(Transfer::amount)
            .thenComparing(leg -> leg.reference().toString());

    /**
     * A payment in the queue.
     *
     * @param expires from when it can no longer settle
     * @param set the deal of which it is a leg, if any
     * @param copies how many of that deal's legs are just this transfer
     */
    public record Waiting(QueuedPayment payment, Instant expires, Optional<Bytes> set, int copies) {}

    private record Leg(Bytes set, Transfer transfer) {}

    private record Legs(List<Transfer> legs) {}

    /** What one payment of the nth unit takes from an account. A unit is a lone payment, or all the legs of a deal. */
    private record Debit(BigInteger amount, int nth) {
        static final Comparator<Debit> ORDER =
                Comparator.comparing(Debit::amount).thenComparingInt(debit -> -debit.nth);
    }

    private final Map<Long, Waiting> queue = new TreeMap<>();

    /** Names the deal that has these legs, in whatever order they are given. */
    public static Bytes setDigest(Collection<Transfer> legs) {
        return Domains.hash(
                "net set", Borsh.encode(new Legs(legs.stream().sorted(LEG_ORDER).toList())));
    }

    /** Takes in the next entry. Nothing is queued for over seven days, so no older entry is needed. */
    public void follow(Entry entry) {
        if (entry.content() instanceof Entry.Executed executed && executed.outcome() instanceof Outcome.Done) {
            Operation operation = executed.request().operation();
            if (operation instanceof Operation.Queue queued) {
                var payment = new QueuedPayment(entry.position(), queued.transfer());
                var legs = new ArrayList<>(queued.others());
                legs.add(queued.transfer());
                Optional<Bytes> set = queued.others().isEmpty() ? Optional.empty() : Optional.of(setDigest(legs));
                int copies = Collections.frequency(legs, queued.transfer());
                add(new Waiting(payment, entry.time().plusSeconds(queued.seconds()), set, copies));
            } else if (operation instanceof Operation.Unqueue cancelled) {
                forget(cancelled.position());
            } else if (operation instanceof Operation.SettleNet settled) {
                settled.payments().forEach(payment -> forget(payment.position()));
            }
        }
    }

    /** Adds a payment that is known by other means than {@link #follow}. */
    public void add(Waiting waiting) {
        queue.put(waiting.payment.position(), waiting);
    }

    /** Leaves a payment out. It knows of no freeze or limit, so call this for the one at which the ledger refuses a set. */
    public void forget(long position) {
        queue.remove(position);
    }

    /** Drops the payments whose time is up. */
    public void expire(Instant now) {
        queue.values().removeIf(waiting -> !now.isBefore(waiting.expires));
    }

    /** Returns the queued payments, oldest first. */
    public List<Waiting> waiting() {
        return List.copyOf(queue.values());
    }

    /**
     * Returns a set for {@link Operation.SettleNet}, which is empty if none was found. An account that is not given has
     * nothing. The best set is NP-hard to find, so this one may leave out payments that another would settle.
     *
     * <p>The ledger settles a deal only by itself. So a set is the oldest deal that is covered, or else lone payments.
     * Search again once it has settled.
     */
    public List<QueuedPayment> find(Map<Long, BigInteger> balances) {
        var lone = new ArrayList<List<QueuedPayment>>();
        var deals = new LinkedHashMap<Bytes, List<QueuedPayment>>();
        var queued = new HashMap<Leg, Integer>();
        for (Waiting waiting : queue.values()) {
            if (waiting.set.isEmpty()) {
                lone.add(List.of(waiting.payment));
                continue;
            }
            Bytes set = waiting.set.get();
            if (queued.merge(new Leg(set, waiting.payment.transfer()), 1, Integer::sum) <= waiting.copies) {
                deals.computeIfAbsent(set, unused -> new ArrayList<>()).add(waiting.payment);
            }
        }
        for (var deal : deals.entrySet()) {
            if (isWhole(deal.getKey(), deal.getValue())
                    && !covered(List.of(deal.getValue()), balances).isEmpty()) {
                return List.copyOf(deal.getValue());
            }
        }
        var fitting = covered(lone, balances).stream()
                .limit(Operation.SettleNet.MAX_PAYMENTS)
                .toList();
        return covered(fitting, balances).stream().flatMap(List::stream).toList();
    }

    private static boolean isWhole(Bytes set, List<QueuedPayment> legs) {
        return legs.size() <= Operation.SettleNet.MAX_PAYMENTS
                && set.equals(
                        setDigest(legs.stream().map(QueuedPayment::transfer).toList()));
    }

    /** Returns those of the units that leave no account short, in the same order. */
    private static List<List<QueuedPayment>> covered(List<List<QueuedPayment>> units, Map<Long, BigInteger> balances) {
        var positions = new Positions(new HashMap<>(), new TreeSet<>(Long::compareUnsigned));
        units.stream()
                .flatMap(List::stream)
                .forEach(payment ->
                        positions.after.computeIfAbsent(payment.transfer().from(), balances::get));
        var debits = new HashMap<Long, NavigableSet<Debit>>();
        for (int nth = 0; nth < units.size(); nth++) {
            positions.apply(units.get(nth), 1);
            for (QueuedPayment payment : units.get(nth)) {
                debits.computeIfAbsent(payment.transfer().from(), unused -> new TreeSet<>(Debit.ORDER))
                        .add(new Debit(payment.transfer().amount(), nth));
            }
        }
        var dropped = new HashSet<Integer>();
        while (!positions.lacking.isEmpty()) {
            long account = positions.lacking.first();
            NavigableSet<Debit> own = debits.get(account);
            var shortfall = new Debit(positions.after.get(account).negate(), Integer.MAX_VALUE);
            Debit debit = Objects.requireNonNullElse(own.ceiling(shortfall), own.last());
            own.remove(debit);
            if (dropped.add(debit.nth)) {
                positions.apply(units.get(debit.nth), -1);
            }
        }
        var kept = new ArrayList<List<QueuedPayment>>();
        for (int nth = 0; nth < units.size(); nth++) {
            if (!dropped.contains(nth) || positions.addIfCovered(units.get(nth))) {
                kept.add(units.get(nth));
            }
        }
        return kept;
    }

    /** Each account's balance after some units, and the accounts for which that is below zero. */
    private record Positions(Map<Long, BigInteger> after, NavigableSet<Long> lacking) {
        /** Adds a unit with a sign of 1, and takes it back with -1. */
        void apply(List<QueuedPayment> unit, int sign) {
            for (QueuedPayment payment : unit) {
                BigInteger amount = payment.transfer().amount().multiply(BigInteger.valueOf(sign));
                change(payment.transfer().from(), amount.negate());
                change(payment.transfer().to(), amount);
            }
        }

        boolean addIfCovered(List<QueuedPayment> unit) {
            apply(unit, 1);
            boolean fits = lacking.isEmpty();
            if (!fits) {
                apply(unit, -1);
            }
            return fits;
        }

        private void change(long account, BigInteger amount) {
            if (after.merge(account, amount, BigInteger::add).signum() < 0) {
                lacking.add(account);
            } else {
                lacking.remove(account);
            }
        }
    }
}
