package epochal.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import epochal.DeclinedException;
import epochal.EpochalException;
import epochal.OutcomeUnknownException;
import epochal.SecretKey;
import epochal.Signer;
import epochal.codec.Bytes;
import epochal.ledger.Request;
import epochal.ledger.Sender;
import epochal.ledger.Transfer;
import epochal.v1.Epochal.Problem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Flow control and failover among six validators, on a clock of the test's own. */
class DispatcherTest implements Dispatcher.Output {
    private static final Request REQUEST = new Signer(
                    Bytes.of(new byte[32]), SecretKey.fromSeed(new byte[32]), Sender.client(0), 0)
            .transfer(Transfer.of(0, 1, 1));
    private static final long TIMEOUT = 30_000;

    private final List<List<Long>> sent =
            Stream.<List<Long>>generate(ArrayList::new).limit(6).toList();
    private final Map<Long, EpochalException> failed = new HashMap<>();
    private final Map<Integer, Long> heartbeats = new HashMap<>();
    private final Dispatcher dispatcher =
            new Dispatcher(Stream.generate(Health::new).limit(6).toList(), this, new Random(1));
    private long now;

    @Test
    void theOldestGoFirstWithinTheCreditOfFourValidators() {
        submit(1_000);
        assertEquals(List.of(64, 64, 64, 64, 0, 0), counts());
        dispatcher.onCredit(0, 100);
        dispatcher.onReceipt(0, 0, now);
        dispatcher.dispatch(now);
        assertEquals(tags(256, 293), sent.get(0).subList(64, sent.get(0).size()));
    }

    @Test
    void creditWithoutEndIsCapped() {
        dispatcher.onCredit(0, (1L << 32) - 1);
        submit(Limits.MAX_CREDIT + 1_000);
        assertEquals(List.of(Limits.MAX_CREDIT, 64, 64, 64, 0, 0), counts());
    }

    @Test
    void aLargeBacklogJoinsTheShortestOfFourQueuesHoweverMuchHomeGrants() {
        IntStream.range(0, 6).forEach(validator -> dispatcher.onCredit(validator, 50_000));
        submit(40_000);
        assertEquals(List.of(10_000, 10_000, 10_000, 10_000, 0, 0), counts());
    }

    @Test
    void aLongQueueIsBorneWithWhileItMoves() {
        serveInOrder(10);
        assertEquals(List.of(1_000, 0, 0, 0, 0, 0), counts());
    }

    @Test
    void aQueueThatOnlyDripsIsLeft() {
        serveInOrder(1);
        assertTrue(counts().get(1) > 0);
    }

    @Test
    void lateSubmissionsAreNotSentIntoAnOverloadButACensorIsStillLeft() {
        IntStream.range(0, 4).forEach(validator -> heartbeats.put(validator, 64L));
        submit(1_000);
        for (int tick = 0; tick <= Limits.MAX_TIMEOUT / Limits.TICK; tick++) {
            assertEquals(1, sent.stream().filter(tags -> tags.contains(0L)).count());
            for (int validator = 1; validator < 4; validator++) {
                dispatcher.onReceipt(validator, sent.get(validator).get(tick), now);
            }
            pass(Limits.TICK);
        }
        assertEquals(2, sent.stream().filter(tags -> tags.contains(0L)).count());
    }

    @Test
    void validatorsThatGrantNothingAreBypassed() {
        IntStream.range(0, 4).forEach(validator -> dispatcher.onCredit(validator, 0));
        submit(1);
        assertEquals(List.of(0, 0, 0, 0, 1, 0), counts());
    }

    @Test
    void aSilentValidatorIsLeft() {
        heartbeats.put(1, 64L);
        submit(10);
        pass(1_200);
        assertEquals(Set.copyOf(tags(0, 10)), Set.copyOf(sent.get(1)));
        submit(1);
        assertEquals(List.of(10, 11, 0, 0, 0, 0), counts());
    }

    @Test
    void aCensorIsProbedAndThenLeftOnceTheProbeIsAnswered() {
        heartbeats.putAll(Map.of(0, 64L, 1, 64L));
        submit(50);
        pass(Limits.MIN_TIMEOUT + Limits.TICK);
        assertEquals(List.of(50, 1, 0, 0, 0, 0), counts());
        dispatcher.onReceipt(1, 0, now);
        pass(Limits.TICK);
        assertEquals(tags(0, 50), sent.get(1));
    }

    @Test
    void whileNothingCommitsFewAreSentAgainAndTheOutcomeIsUnknown() {
        IntStream.range(0, 6).forEach(validator -> heartbeats.put(validator, 10_000L));
        pass(Limits.TICK);
        submit(5_000);
        pass(TIMEOUT);
        assertTrue(counts().stream().mapToInt(count -> count).sum() <= 5_000 + TIMEOUT / Limits.TICK);
        assertEquals(5_000, dispatcher.oldestOpen());
        assertTrue(failed.values().stream().allMatch(OutcomeUnknownException.class::isInstance));
    }

    @Test
    void aGivenAndAListedEndpointMayBeOneMemberAndCannotDeclineACall() {
        var declines = new Declines(() -> 4, () -> 4, 0);
        var malformed = AttemptError.of(
                Problem.newBuilder().setCode(Problem.Code.MALFORMED).build(), 0);
        var down = AttemptError.unnamed("it is down", Limits.EJECT_DOWN);
        declines.note(0, false, down);
        declines.note(1, false, down);
        declines.note(2, false, malformed);
        assertTrue(declines.note(3, true, malformed).isEmpty());
        assertTrue(declines.note(1, false, malformed).isPresent());
    }

    @Test
    void aCallIsDeclinedOnlyByThreeValidatorsThatAreNotBehind() {
        dispatcher.submit(REQUEST, 7, TIMEOUT);
        var wrongKey = Problem.newBuilder().setCode(Problem.Code.WRONG_KEY).build();
        for (int validator = 0; validator < 4; validator++) {
            pass(200);
            assertEquals(Map.of(), failed);
            dispatcher.onAttemptError(validator, 0, AttemptError.of(wrongKey, validator == 1 ? 6 : 7), now);
        }
        assertEquals(
                "WRONG_KEY",
                assertInstanceOf(DeclinedException.class, failed.get(0L)).code());
    }

    @Override
    public void send(int validator, Map<Long, Request> requests) {
        sent.get(validator).addAll(requests.keySet());
    }

    @Override
    public void close(int validator) {}

    @Override
    public void fail(long tag, EpochalException error) {
        failed.put(tag, error);
    }

    private void submit(int count) {
        for (int i = 0; i < count; i++) {
            dispatcher.submit(REQUEST, 0, now + TIMEOUT);
        }
        dispatcher.dispatch(now);
    }

    /** The first validator takes a thousand, and answers so many in each tick for four seconds. */
    private void serveInOrder(int eachTick) {
        heartbeats.putAll(Map.of(0, 1_000L, 1, 1_000L));
        pass(Limits.TICK);
        submit(1_000);
        for (long tag = 0; now < 4_000; tag += eachTick) {
            tags(tag, tag + eachTick).forEach(answered -> dispatcher.onReceipt(0, answered, now));
            pass(Limits.TICK);
        }
    }

    private void pass(long millis) {
        for (long end = now + millis; now < end; ) {
            now += Limits.TICK;
            heartbeats.forEach(dispatcher::onCredit);
            dispatcher.onTick(now);
            dispatcher.dispatch(now);
        }
    }

    private List<Integer> counts() {
        return sent.stream().map(List::size).toList();
    }

    private static List<Long> tags(long from, long to) {
        return LongStream.range(from, to).boxed().toList();
    }
}
