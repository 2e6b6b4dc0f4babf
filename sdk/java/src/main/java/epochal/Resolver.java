package epochal;

import epochal.codec.Borsh;
import epochal.codec.Bytes;
import epochal.codec.Domains;
import epochal.ledger.Account;
import epochal.ledger.Entry;
import epochal.ledger.Operation;
import epochal.ledger.Operation.QueuedPayment;
import epochal.ledger.Outcome;
import epochal.ledger.Refusal;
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
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Finds queued payments that can settle together. Entries and balances go in, and a set comes out. It is for one thread.
 *
 * <p>The search is the Rust SDK's, after Bech and Soramäki (2001). It starts from the whole queue. While an account
 * would be short, it drops that account's smallest payment that ends the shortfall, or else its largest. It then adds
 * back whatever still fits.
 *
 * <p>Anyone can queue anything at no cost, so requests are given out by round robin. Each payment is in one line: the
 * lone payments share one, and each sender has one for the deals that it began. The line that was served longest ago
 * goes next. Among lone payments, a sender that spoils a set waits behind the others, and each gets an equal share of a
 * set that cannot hold all that is covered.
 */
public final class Resolver {
    private static final Comparator<Transfer> LEG_ORDER = Comparator.comparing(Transfer::from, Long::compareUnsigned)
            .thenComparing(Transfer::to, Long::compareUnsigned)
            .thenComparing(Transfer::amount)
            .thenComparing(leg -> leg.reference().toString());
    private static final Comparator<QueuedPayment> BY_POSITION = Comparator.comparingLong(QueuedPayment::position);
    private static final Comparator<QueuedPayment> BY_AMOUNT = Comparator.comparing(
                    (QueuedPayment payment) -> payment.transfer().amount())
            .thenComparing(BY_POSITION);

    /**
     * A payment in the queue.
     *
     * @param expires from when it can no longer settle
     * @param set the deal of which it is a leg, if any
     * @param copies how many of that deal's legs are just this transfer
     */
    public record Waiting(QueuedPayment payment, Instant expires, Optional<Bytes> set, int copies) {}

    private record Signed(int client, Bytes key) {}

    private record Allowance(long party, long account) {}

    private record Leg(Bytes set, Transfer transfer) {}

    private record Legs(List<Transfer> legs) {}

    /** What one payment of the nth unit takes from an account. A unit is a lone payment, or all the legs of a deal. */
    private record Debit(BigInteger amount, int nth) {
        static final Comparator<Debit> ORDER =
                Comparator.comparing(Debit::amount).thenComparingInt(debit -> -debit.nth);
    }

    private final Map<Long, Waiting> queue = new TreeMap<>();
    /** Who signed each payment that was seen in the log. */
    private final Map<Long, Signed> signers = new HashMap<>();
    /** The key of each client that was seen to be rotated or revoked. */
    private final Map<Integer, Optional<Bytes>> keys = new HashMap<>();
    /** When each {@link #line} was last served. */
    private final Map<Optional<Long>, Long> served = new HashMap<>();
    /** When each {@link #party} last spoilt a set of lone payments, if none has settled since. */
    private final Map<Long, Long> spoilers = new HashMap<>();
    /** How many sets were tried, which is the clock of those two. */
    private long rounds;
    /** The payments that were above a daily cap together with others. Each is tried once more. */
    private final Collection<Long> crowdedOut = new HashSet<>();
    /** The sets that were refused as a whole. Each is tried only once more. */
    private final Collection<Bytes> tried = new HashSet<>();
    /** Whether an epoch of protocol version 3 was seen to begin. */
    private boolean limitsCredits;

    /** Names the deal that has these legs, in whatever order they are given. */
    public static Bytes setDigest(Collection<Transfer> legs) {
        return Domains.hash(
                "net set", Borsh.encode(new Legs(legs.stream().sorted(LEG_ORDER).toList())));
    }

    /** Takes in the next entry. Nothing is queued for over seven days, so no older entry is needed. */
    public void follow(Entry entry) {
        limitsCredits |= entry.content() instanceof Entry.Close close && close.nextVersion() >= 3;
        if (entry.content() instanceof Entry.Executed executed && executed.outcome() instanceof Outcome.Done) {
            Operation operation = executed.request().operation();
            if (operation instanceof Operation.Queue queued) {
                var payment = new QueuedPayment(entry.position(), queued.transfer());
                var legs = new ArrayList<>(queued.others());
                legs.add(queued.transfer());
                Optional<Bytes> set = queued.others().isEmpty() ? Optional.empty() : Optional.of(setDigest(legs));
                int copies = Collections.frequency(legs, queued.transfer());
                Instant lapses = entry.time().plusSeconds(queued.seconds());
                Instant expires =
                        executed.request().deadline().filter(lapses::isAfter).orElse(lapses);
                add(new Waiting(payment, expires, set, copies));
                signers.put(
                        entry.position(),
                        new Signed(
                                executed.request().sender().number(),
                                executed.request().key()));
            } else if (operation instanceof Operation.RotateClient rotated) {
                keys.put(rotated.client(), Optional.of(rotated.key()));
            } else if (operation instanceof Operation.RevokeClient revoked) {
                keys.put(revoked.client(), Optional.empty());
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

    /** Leaves a payment out from now on. */
    public void forget(long position) {
        queue.remove(position);
        signers.remove(position);
        crowdedOut.remove(position);
    }

    /** Leaves out the payments that cannot settle because one of these accounts is frozen or closed. */
    public void forgetStopped(Map<Long, Account> accounts) {
        forgetIf(payment -> {
            Account payer = accounts.get(payment.transfer().from());
            Account payee = accounts.get(payment.transfer().to());
            return payer != null && (payer.closed() || payer.frozen().debits())
                    || payee != null && (payee.closed() || payee.frozen().credits());
        });
    }

    /** Takes in what the ledger made of a set that was found, so that the next one differs. */
    public void learn(List<QueuedPayment> set, Outcome outcome) {
        List<Long> parties = set.stream().map(this::party).distinct().sorted().toList();
        long last = set.get(set.size() - 1).position();
        Optional<Long> line = line(set);
        rounds++;
        served.put(line, rounds);
        var blamed = new ArrayList<Long>();
        if (outcome instanceof Outcome.Done) {
            set.forEach(payment -> forget(payment.position()));
        } else if (outcome instanceof Outcome.BatchRefused refused) {
            QueuedPayment payment = set.get(refused.index());
            blamed.add(party(payment));
            leaveOut(payment, refused.refusal(), new HashSet<>(set.subList(0, refused.index())));
        } else {
            // The ledger does not say whose balance has fallen. Trying half of them finds that out.
            for (int nth = 0; nth < parties.size(); nth += 2) {
                blamed.add(parties.get(nth));
            }
            if (parties.size() == 1
                    || !tried.add(
                            setDigest(set.stream().map(QueuedPayment::transfer).toList()))) {
                forget(last);
            }
        }
        if (line.isEmpty()) {
            if (blamed.isEmpty()) {
                spoilers.clear();
            }
            blamed.forEach(party -> spoilers.put(party, rounds));
        }
    }

    /** Leaves out a payment and what its allowance would also refuse, but for those that have passed its test. */
    private void leaveOut(QueuedPayment refused, Refusal refusal, Collection<QueuedPayment> passed) {
        var failing = new HashSet<>(List.of(refused));
        Predicate<QueuedPayment> isAlike = payment -> allowance(payment).equals(allowance(refused));
        if (List.of(Refusal.NOT_OWNER, Refusal.ABOVE_PAYMENT_CAP, Refusal.ABOVE_DAILY_CAP)
                .contains(refusal)) {
            BigInteger least = refusal == Refusal.NOT_OWNER
                    ? BigInteger.ZERO
                    : refused.transfer().amount();
            queue.values().stream()
                    .map(Waiting::payment)
                    .filter(isAlike)
                    .filter(payment -> payment.transfer().amount().compareTo(least) >= 0 && !passed.contains(payment))
                    .forEach(failing::add);
        }
        boolean isCrowded =
                refusal == Refusal.ABOVE_DAILY_CAP && passed.stream().anyMatch(isAlike);
        for (QueuedPayment payment : failing) {
            if (!isCrowded || !crowdedOut.add(payment.position())) {
                forget(payment.position());
            }
        }
    }

    private Allowance allowance(QueuedPayment payment) {
        return new Allowance(party(payment), payment.transfer().from());
    }

    private void forgetIf(Predicate<QueuedPayment> isDead) {
        queue.values().stream()
                .map(Waiting::payment)
                .filter(isDead)
                .toList()
                .forEach(payment -> forget(payment.position()));
    }

    /** Drops the payments whose time is up. */
    public void expire(Instant now) {
        forgetIf(payment -> !now.isBefore(queue.get(payment.position()).expires));
    }

    /** Returns the queued payments, oldest first. */
    public List<Waiting> waiting() {
        return List.copyOf(queue.values());
    }

    /**
     * Returns a set for {@link Operation.SettleNet}, which is empty if none was found. An account that is not given has
     * nothing. The best set is NP-hard to find, so this one may leave out payments that another would settle.
     *
     * <p>The ledger settles a deal only by itself. So a set is one deal, or else lone payments. Give its outcome to
     * {@link #learn}, and search again.
     */
    public List<QueuedPayment> find(Map<Long, BigInteger> balances) {
        List<Waiting> live = queue.values().stream().filter(this::hasItsKey).toList();
        List<Waiting> lone = live.stream()
                .filter(each -> each.set.isEmpty() && fits(List.of(each.payment)))
                .toList();
        var candidates = new ArrayList<>(deals(live));
        candidates.removeIf(legs -> !fits(legs));
        candidates.add(List.of());
        candidates.sort(Comparator.comparing(legs -> served.getOrDefault(line(legs), 0L)));
        for (List<QueuedPayment> deal : candidates) {
            var set = deal.isEmpty()
                    ? findLone(lone, balances)
                    : covered(List.of(deal), balances).stream()
                            .flatMap(List::stream)
                            .toList();
            if (!set.isEmpty()) {
                return set;
            }
        }
        return List.of();
    }

    /** Returns whether a set may hold this. Version 3 settles nothing above its limit that version 2 queued. */
    private boolean fits(List<QueuedPayment> unit) {
        var positions = Positions.of(unit, Map.of());
        positions.apply(unit, 1);
        return !limitsCredits || !positions.overpays(unit);
    }

    /** Returns the party that began this deal, or nothing for lone payments. */
    private Optional<Long> line(List<QueuedPayment> set) {
        return set.stream()
                .findFirst()
                .map(first -> queue.get(first.position()))
                .filter(first -> first.set.isPresent())
                .map(first -> party(first.payment));
    }

    /** A spoiler's payments take part only if there is no set without them. */
    private List<QueuedPayment> findLone(List<Waiting> lone, Map<Long, BigInteger> balances) {
        for (long latest : new TreeSet<>(lone.stream().map(this::spoilt).toList())) {
            var set = findWithinCaps(
                    lone.stream().filter(waiting -> spoilt(waiting) <= latest).toList(), balances);
            if (!set.isEmpty()) {
                return set;
            }
        }
        return List.of();
    }

    /** Who takes a turn: a payment's sender, as a number below zero, or its account if the sender is unknown. */
    private long party(QueuedPayment payment) {
        Signed signed = signers.get(payment.position());
        return signed == null ? payment.transfer().from() : Long.MIN_VALUE + Integer.toUnsignedLong(signed.client);
    }

    private long spoilt(Waiting waiting) {
        return spoilers.getOrDefault(party(waiting.payment), 0L);
    }

    private boolean hasItsKey(Waiting waiting) {
        Signed signed = signers.get(waiting.payment.position());
        return signed == null
                || !keys.containsKey(signed.client)
                || keys.get(signed.client).equals(Optional.of(signed.key));
    }

    /** A payment that was crowded out takes part only if the set would otherwise leave its allowance unused. */
    private List<QueuedPayment> findWithinCaps(List<Waiting> ahead, Map<Long, BigInteger> balances) {
        Predicate<Waiting> isClear = waiting -> !crowdedOut.contains(waiting.payment.position());
        var clear = ahead.stream().filter(isClear).toList();
        var set = findAmong(clear, balances);
        var used = new HashSet<>(set.stream().map(this::allowance).toList());
        var wider = ahead.stream()
                .filter(isClear.or(waiting -> !used.contains(allowance(waiting.payment))))
                .toList();
        var retried = wider.size() > clear.size() ? findAmong(wider, balances) : set;
        return retried.isEmpty() ? set : retried;
    }

    /** Returns those that have all their legs, oldest first, without any leg that was queued too often. */
    private static List<List<QueuedPayment>> deals(List<Waiting> live) {
        var deals = new LinkedHashMap<Bytes, List<QueuedPayment>>();
        var queued = new HashMap<Leg, Integer>();
        for (Waiting waiting : live) {
            waiting.set.ifPresent(set -> {
                if (queued.merge(new Leg(set, waiting.payment.transfer()), 1, Integer::sum) <= waiting.copies) {
                    deals.computeIfAbsent(set, unused -> new ArrayList<>()).add(waiting.payment);
                }
            });
        }
        deals.entrySet().removeIf(deal -> !isWhole(deal.getKey(), deal.getValue()));
        return List.copyOf(deals.values());
    }

    private List<QueuedPayment> findAmong(List<Waiting> ahead, Map<Long, BigInteger> balances) {
        var lone = ahead.stream().map(waiting -> List.of(waiting.payment)).toList();
        var netted = covered(lone, balances).stream().flatMap(List::stream).toList();
        var positions = Positions.of(netted, balances);
        positions.apply(netted, 1);
        if (netted.size() <= Operation.SettleNet.MAX_PAYMENTS && !positions.overpays(netted)) {
            return netted;
        }
        var others = new HashSet<>(lone.stream().flatMap(List::stream).toList());
        netted.forEach(others::remove);
        var seeds = new ArrayList<>(inTurns(netted));
        seeds.addAll(inTurns(others));
        return partOf(netted, seeds, balances);
    }

    /** Returns each party's smallest payment, then each one's next, and so on. */
    private List<QueuedPayment> inTurns(Collection<QueuedPayment> payments) {
        var counts = new HashMap<Long, Integer>();
        var ranks = new HashMap<Long, Integer>();
        payments.stream()
                .sorted(BY_AMOUNT)
                .forEachOrdered(
                        payment -> ranks.put(payment.position(), counts.merge(party(payment), 1, Integer::sum)));
        Comparator<QueuedPayment> byRank = Comparator.comparing(payment -> ranks.get(payment.position()));
        return payments.stream().sorted(byRank.thenComparing(BY_POSITION)).toList();
    }

    /**
     * Returns a set that fits one request: each seed with the netted payments that fund it, if there is room. They must
     * credit no account too much. A first payment that needs no other may be of any amount, since protocol version 2
     * settles it, and version 3 would not have queued it.
     */
    private static List<QueuedPayment> partOf(
            List<QueuedPayment> netted, List<QueuedPayment> seeds, Map<Long, BigInteger> balances) {
        var positions = Positions.of(seeds, balances);
        var unused = new Credits(new HashMap<>());
        netted.forEach(unused::add);
        // For each payer, the smallest seed that failed. No larger one is tried, which bounds the work.
        var failed = new HashMap<Long, BigInteger>();
        var set = new TreeSet<>(BY_POSITION);
        for (QueuedPayment seed : seeds) {
            BigInteger least = failed.get(seed.transfer().from());
            int room = Operation.SettleNet.MAX_PAYMENTS - set.size();
            // A payee that has no room must not hold up the payer's larger payments to others.
            if (room == 0
                    || !set.isEmpty() && !positions.hasRoomFor(seed.transfer())
                    || set.contains(seed)
                    || least != null && seed.transfer().amount().compareTo(least) >= 0) {
                continue;
            }
            List<QueuedPayment> group = unused.fund(seed, positions, room);
            set.addAll(group);
            if (group.isEmpty()) {
                failed.put(seed.transfer().from(), seed.transfer().amount());
            }
        }
        return List.copyOf(set);
    }

    /** The payments that may fund others, by their payees, and then by amount and position. */
    private record Credits(Map<Long, NavigableMap<BigInteger, QueuedPayment>> byPayee) {
        void add(QueuedPayment payment) {
            to(payment.transfer().to()).put(key(payment), payment);
        }

        /** Takes and applies the seed and what funds it. If they are more than there is room for, it takes none. */
        List<QueuedPayment> fund(QueuedPayment seed, Positions positions, int room) {
            boolean isNetted = to(seed.transfer().to()).remove(key(seed)) != null;
            var group = new ArrayList<>(List.of(seed));
            positions.apply(group, 1);
            while (!positions.lacking.isEmpty()
                    && group.size() < room
                    && !to(positions.lacking.first()).isEmpty()) {
                long account = positions.lacking.first();
                BigInteger enough = to(account)
                        .ceilingKey(positions.after.get(account).negate().shiftLeft(Long.SIZE));
                QueuedPayment credit = to(account)
                        .remove(Objects.requireNonNullElse(enough, to(account).lastKey()));
                positions.apply(List.of(credit), 1);
                group.add(credit);
            }
            if (positions.lacking.isEmpty() && (group.size() == 1 || !positions.overpays(group))) {
                return group;
            }
            positions.apply(group, -1);
            group.subList(isNetted ? 0 : 1, group.size()).forEach(this::add);
            return List.of();
        }

        private NavigableMap<BigInteger, QueuedPayment> to(long payee) {
            return byPayee.computeIfAbsent(payee, unused -> new TreeMap<>());
        }

        private static BigInteger key(QueuedPayment payment) {
            return payment.transfer().amount().shiftLeft(Long.SIZE).add(BigInteger.valueOf(payment.position()));
        }
    }

    private static boolean isWhole(Bytes set, List<QueuedPayment> legs) {
        return legs.size() <= Operation.SettleNet.MAX_PAYMENTS
                && set.equals(
                        setDigest(legs.stream().map(QueuedPayment::transfer).toList()));
    }

    /** Returns those of the units that leave no account short, in the same order. */
    private static List<List<QueuedPayment>> covered(List<List<QueuedPayment>> units, Map<Long, BigInteger> balances) {
        var positions = Positions.of(units.stream().flatMap(List::stream).toList(), balances);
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
    private record Positions(Map<Long, BigInteger> after, NavigableSet<Long> lacking, Map<Long, BigInteger> credited) {
        /** Returns the balances of these payments' payers, before any of them. */
        static Positions of(List<QueuedPayment> payments, Map<Long, BigInteger> balances) {
            var after = new HashMap<Long, BigInteger>();
            payments.forEach(payment -> after.computeIfAbsent(payment.transfer().from(), balances::get));
            return new Positions(after, new TreeSet<>(Long::compareUnsigned), new HashMap<>());
        }

        boolean hasRoomFor(Transfer transfer) {
            return room(transfer.to()).compareTo(transfer.amount()) >= 0;
        }

        /** Returns whether any payee of these payments gets more than one set may pay it. */
        boolean overpays(List<QueuedPayment> payments) {
            return payments.stream().anyMatch(each -> room(each.transfer().to()).signum() < 0);
        }

        private BigInteger room(long account) {
            return Operation.SettleNet.MAX_CREDIT.subtract(credited.getOrDefault(account, BigInteger.ZERO));
        }

        /** Adds a unit with a sign of 1, and takes it back with -1. */
        void apply(List<QueuedPayment> unit, int sign) {
            for (QueuedPayment payment : unit) {
                BigInteger amount = payment.transfer().amount().multiply(BigInteger.valueOf(sign));
                change(payment.transfer().from(), amount.negate());
                change(payment.transfer().to(), amount);
                credited.merge(payment.transfer().to(), amount, BigInteger::add);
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
