package epochal;

import static org.junit.jupiter.api.Assertions.assertEquals;

import epochal.ledger.Entry;
import epochal.ledger.Operation.QueuedPayment;
import epochal.ledger.Outcome;
import epochal.ledger.Refusal;
import epochal.ledger.Transfer;
import java.math.BigInteger;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** No sender's payments keep another's waiting. */
class ResolverTest {
    private static void add(Resolver resolver, long first, boolean isDeal, Transfer... legs) {
        var set = Optional.of(Resolver.setDigest(List.of(legs))).filter(unused -> isDeal);
        for (int nth = 0; nth < legs.length; nth++) {
            resolver.add(new Resolver.Waiting(new QueuedPayment(first + nth, legs[nth]), Instant.MAX, set, 1));
        }
    }

    private static List<Long> play(Resolver resolver, Outcome outcome) {
        var set = resolver.find(Map.of(0L, BigInteger.valueOf(50), 1L, BigInteger.valueOf(100)));
        resolver.learn(set, outcome);
        return set.stream().map(QueuedPayment::position).toList();
    }

    @Test
    void aSenderOfManyDealsWaitsOneRoundForABusyNewcomer() {
        for (boolean isDeal : List.of(false, true)) {
            var resolver = new Resolver();
            for (int first = 0; first < 8; first += 2) {
                add(resolver, first, true, Transfer.of(2, 3, 5), Transfer.of(3, 2, 5));
            }
            for (int round = 0; round < 3; round++) {
                play(resolver, new Outcome.Done());
            }
            add(resolver, 8, isDeal, Transfer.of(4, 5, 1), Transfer.of(5, 4, 1));
            assertEquals(List.of(8L, 9L), play(resolver, new Outcome.Done()));
            add(resolver, 10, isDeal, Transfer.of(4, 5, 1), Transfer.of(5, 4, 1));
            assertEquals(List.of(6L, 7L), play(resolver, new Outcome.Done()));
        }
    }

    @Test
    void whatNoSetCanHoldIsNotTriedAfterTheMoveToVersion3() {
        var most = Transfer.of(2, 2, Long.MAX_VALUE);
        var above = new Transfer(2, 2, most.amount().add(BigInteger.ONE), most.reference());
        for (Transfer[] legs : new Transfer[][] {{above}, {most, Transfer.of(2, 2, 1)}}) {
            var resolver = new Resolver();
            add(resolver, 0, legs.length > 1, legs);
            resolver.follow(new Entry(4, 1, Instant.EPOCH, new Entry.Close(List.of(), 2)));
            assertEquals(legs.length, resolver.find(Map.of()).size());
            resolver.follow(new Entry(5, 2, Instant.EPOCH, new Entry.Close(List.of(), 3)));
            assertEquals(List.of(), resolver.find(Map.of()));
            add(resolver, 6, false, most);
            assertEquals(List.of(6L), play(resolver, new Outcome.Done()));
        }
    }

    @Test
    void paymentsSettleWhileTheirSendersKeepDealingWithOthers() {
        for (boolean isDeal : List.of(false, true)) {
            var resolver = new Resolver();
            var waiting = new HashSet<>(List.of(34L, 36L));
            for (int first = 10; first < 200; first += 10) {
                add(resolver, first, true, Transfer.of(2, 3, first), Transfer.of(3, 2, first));
                add(resolver, first + 2, true, Transfer.of(4, 5, first), Transfer.of(5, 4, first));
                if (first == 30) {
                    add(resolver, 34, isDeal, Transfer.of(2, 4, 1), Transfer.of(4, 2, 1));
                    add(resolver, 36, false, Transfer.of(2, 9, 0));
                }
                play(resolver, new Outcome.Done()).forEach(waiting::remove);
            }
            assertEquals(List.of(), List.copyOf(waiting));
        }
    }

    @Test
    void aPaymentThatWasAboveADailyCapOnlyWithOthersIsTriedWithoutThem() {
        var resolver = new Resolver();
        add(resolver, 0, false, Transfer.of(0, 4, 90), Transfer.of(0, 6, 20), Transfer.of(1, 0, 100));
        assertEquals(List.of(0L, 1L, 2L), play(resolver, new Outcome.BatchRefused(1, Refusal.ABOVE_DAILY_CAP)));
        assertEquals(1, resolver.find(Map.of(0L, BigInteger.valueOf(110))).size());
        assertEquals(List.of(2L), play(resolver, new Outcome.BatchRefused(0, Refusal.NOT_OWNER)));
        assertEquals(List.of(1L), play(resolver, new Outcome.BatchRefused(0, Refusal.ABOVE_DAILY_CAP)));
        assertEquals(List.of(), resolver.find(Map.of(0L, BigInteger.valueOf(50))));
    }
}
