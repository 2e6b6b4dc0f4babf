package epochal;

import epochal.codec.Borsh;
import epochal.codec.Bytes;
import epochal.core.Make;
import epochal.core.Method;
import epochal.core.NativeObject;
import epochal.core.Pure;
import epochal.ledger.Account;
import epochal.ledger.Entry;
import epochal.ledger.Operation;
import epochal.ledger.Operation.QueuedPayment;
import epochal.ledger.Outcome;
import epochal.ledger.Transfer;
import java.math.BigInteger;
import java.time.Instant;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds queued payments that can settle together. Entries and balances go in, and a set comes out. It is for one thread.
 *
 * <p>The search follows Bech and Soramäki (2001). It starts from the whole queue. While an account
 * would be short, it drops that account's smallest payment that ends the shortfall, or else its largest. It then adds
 * back whatever still fits.
 *
 * <p>Anyone can queue anything at no cost, so requests are given out by round robin. Each payment is in one line: the
 * lone payments share one, and each sender has one for the deals that it began. The line that was served longest ago
 * goes next. Among lone payments, a sender that spoils a set waits behind the others, and each gets an equal share of a
 * set that cannot hold all that is covered.
 */
public final class Resolver {
    private static final Instant NEVER = Borsh.decode(Instant.class, Borsh.encode(Long.class, -1L));

    /**
     * A payment in the queue.
     *
     * @param expires from when it can no longer settle
     * @param set the deal of which it is a leg, if any
     * @param copies how many of that deal's legs are just this transfer
     */
    public record Waiting(QueuedPayment payment, Instant expires, Optional<Bytes> set, int copies) {
        private Waiting expiring(Instant time) {
            return new Waiting(payment, time, set, copies);
        }
    }

    private final NativeObject queue = NativeObject.of(Make.RESOLVER.with());

    /** Names the deal that has these legs, in whatever order they are given. */
    public static Bytes setDigest(Collection<Transfer> legs) {
        return Pure.SET_DIGEST
                .with()
                .list(legs, (to, leg) -> to.value(Transfer.class, leg))
                .compute()
                .hash();
    }

    /** Takes in the next entry. Nothing is queued for over seven days, so no older entry is needed. */
    public void follow(Entry entry) {
        queue.call(Method.Resolver.FOLLOW.with().value(Entry.class, entry));
    }

    /** Adds a payment that is known by other means than {@link #follow}. */
    public void add(Waiting waiting) {
        queue.call(Method.Resolver.ADD.with().value(Waiting.class, waiting.expiring(inRange(waiting.expires))));
    }

    /** Leaves a payment out from now on. */
    public void forget(long position) {
        queue.call(Method.Resolver.FORGET.with().u64(position));
    }

    /** Leaves out the payments that cannot settle because one of these accounts is frozen or closed. */
    public void forgetStopped(Map<Long, Account> accounts) {
        queue.call(Method.Resolver.FORGET_STOPPED
                .with()
                .list(
                        accounts.entrySet(),
                        (to, each) -> to.u64(each.getKey()).raw(each.getValue().toRecord())));
    }

    /** Takes in what the ledger made of a set that was found, so that the next one differs. */
    public void learn(List<QueuedPayment> set, Outcome outcome) {
        queue.call(Method.Resolver.LEARN
                .with()
                .list(set, (to, payment) -> to.value(QueuedPayment.class, payment))
                .value(Outcome.class, outcome));
    }

    /** Drops the payments whose time is up. */
    public void expire(Instant now) {
        queue.call(Method.Resolver.EXPIRE.with().value(Instant.class, inRange(now)));
    }

    /** Returns the queued payments, oldest first. */
    public List<Waiting> waiting() {
        return queue.call(Method.Resolver.WAITING.with()).list(answer -> {
            Waiting each = answer.read(Waiting.class);
            return each.expires.equals(NEVER) ? each.expiring(Instant.MAX) : each;
        });
    }

    /**
     * Returns a set for {@link Operation.SettleNet}, which is empty if none was found. An account that is not given has
     * nothing. The best set is NP-hard to find, so this one may leave out payments that another would settle.
     *
     * <p>The ledger settles a deal only by itself. So a set is one deal, or else lone payments. Give its outcome to
     * {@link #learn}, and search again.
     */
    public List<QueuedPayment> find(Map<Long, BigInteger> balances) {
        return queue.call(Method.Resolver.FIND
                        .with()
                        .list(
                                balances.entrySet(),
                                (to, each) -> to.u64(each.getKey()).value(BigInteger.class, each.getValue())))
                .list(answer -> answer.read(QueuedPayment.class));
    }

    /** The ledger's times have 64 bits, and Java's have more. */
    private static Instant inRange(Instant time) {
        return Collections.min(List.of(NEVER, Collections.max(List.of(Instant.EPOCH, time))));
    }
}
