package epochal.transport;

import epochal.DeclinedException;
import epochal.EpochalException;
import epochal.OutcomeUnknownException;
import epochal.ledger.Request;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Decides when each submission is sent, and to which validator. It has no clock, socket or thread.
 *
 * <p>Submissions wait in one queue, oldest first, <em>before</em> a validator is chosen, so a failover moves only what
 * was in flight. Each validator has a lane, which carries what its credit allows. A submission that is overdue moves to
 * another lane once a later one has been answered, as in RACK (RFC 8985). While nothing is answered the network may be
 * at fault, so only one moves in each tick, as a probe. A late answer from a lane that was left still counts.
 *
 * <p>Resending into an overload only adds to it. So a validator that answers in order is given time to work through its
 * queue, and the timeout follows the latency.
 */
final class Dispatcher {
    /** What the dispatcher wants done. */
    interface Output {
        /** Sends requests by their tags, and first opens a stream to the validator if there is none. */
        void send(int validator, Map<Long, Request> requests);

        /** Closes the stream to the validator. Nothing more may be reported of that stream. */
        void close(int validator);

        /** Gives a submission up. */
        void fail(long tag, EpochalException error);
    }

    private static final class Submission {
        final long tag;
        final Request request;
        final long deadline;
        final Declines declines;
        /** The validators that have failed it in this round. Others go first. */
        final BitSet tried = new BitSet(0);

        int failures;
        long notBefore;
        String reason = "it was never sent, because no validator had credit for it";

        Submission(long tag, Request request, long deadline, Declines declines) {
            this.tag = tag;
            this.request = request;
            this.deadline = deadline;
            this.declines = declines;
        }
    }

    /** One copy of a submission at one validator. Serial numbers give the order in which copies were sent. */
    private record Flight(Submission submission, long serial, long sentAt, long freedBefore) {}

    private static final class Lane {
        final int validator;
        Health health;
        /** All that the validator has not answered, and which therefore uses credit. */
        final Map<Long, Flight> unanswered = new HashMap<>();
        /** Those of them that have not ended or moved elsewhere, oldest first. */
        final Map<Long, Flight> awaited = new LinkedHashMap<>();

        boolean isOpen;
        long credit = Limits.INITIAL_CREDIT;
        long used;
        /** All the credit that its answers have freed. */
        long freed;
        /** When it last gave a receipt that was awaited from it, and when the latest such submission was sent. */
        long lastServed = Long.MIN_VALUE;

        long newestServed;
        // These two are counted in ticks, so that a client which was itself paused does not blame the validator.
        long silence;
        long idleness;
        int failures;
        long reopenAt;

        Lane(int validator, Health health) {
            this.validator = validator;
            this.health = health;
        }

        boolean hasRoom() {
            return used < credit;
        }

        /** One that answers in order gets long if its queue is moving, and less if it only drips. */
        long patienceFor(Flight flight, long timeout, long now) {
            if (lastServed <= now - timeout || newestServed >= flight.sentAt + timeout) {
                return timeout;
            }
            boolean isMoving = (freed - flight.freedBefore) * Limits.QUEUE_TIMEOUTS >= used;
            return isMoving ? Limits.QUEUE_TIMEOUTS * Limits.MAX_TIMEOUT : Limits.MAX_TIMEOUT;
        }

        boolean mayTake(Submission submission) {
            return health.isInUse
                    && !unanswered.containsKey(submission.tag)
                    && !submission.declines.includes(validator);
        }
    }

    private final List<Lane> lanes = new ArrayList<>();
    private final Output output;
    private final Random random;

    /** Every submission that has not ended. Each is also in the queue, or backing off, or awaited on one lane. */
    private final TreeMap<Long, Submission> open = new TreeMap<>();

    private final TreeMap<Long, Submission> queue = new TreeMap<>();
    private final TreeSet<Submission> backingOff = new TreeSet<>(by(submission -> submission.notBefore));
    private final TreeSet<Submission> deadlines = new TreeSet<>(by(submission -> submission.deadline));

    private long nextTag;
    private long nextSerial;
    private long latestAnswered = -1;
    private double latency;
    private double deviation;

    Dispatcher(List<Health> validators, Output output, Random random) {
        this.output = output;
        this.random = random;
        setValidators(validators, 0);
    }

    /** Takes in a list that may have grown, or in which a validator may have moved. What that one had is sent again. */
    void setValidators(List<Health> validators, long now) {
        for (Lane lane : lanes) {
            Health health = validators.get(lane.validator);
            if (lane.health != health) {
                lane.failures = 0;
                onFailure(lane.validator, AttemptError.unnamed("it has moved", 0), now);
                lane.health = health;
            }
        }
        validators.stream().skip(lanes.size()).forEach(health -> lanes.add(new Lane(lanes.size(), health)));
    }

    private long lanesGiven() {
        return lanes.stream().filter(lane -> !lane.health.isListed).count();
    }

    private int lanesInUse() {
        return (int) lanes.stream().filter(lane -> lane.health.isInUse).count();
    }

    /** Returns the units of credit that a request takes. */
    static int units(Request request) {
        return (request.size() + Limits.UNIT_BYTES - 1) / Limits.UNIT_BYTES;
    }

    /** Queues a submission, and returns its tag. Tags count from 0. */
    long submit(Request request, long seen, long deadline) {
        var submission =
                new Submission(nextTag++, request, deadline, new Declines(this::lanesInUse, this::lanesGiven, seen));
        open.put(submission.tag, submission);
        queue.put(submission.tag, submission);
        deadlines.add(submission);
        return submission.tag;
    }

    /** Returns the tag below which every submission has ended. */
    long oldestOpen() {
        return open.isEmpty() ? nextTag : open.firstKey();
    }

    /** The validator has stated its credit. That is also its heartbeat. */
    void onCredit(int validator, long units) {
        Lane lane = lanes.get(validator);
        lane.credit = Math.min(units, Limits.MAX_CREDIT);
        lane.silence = 0;
    }

    /** The validator has sent a receipt that verified. */
    void onReceipt(int validator, long tag, long now) {
        Lane lane = lanes.get(validator);
        boolean wasAwaited = lane.awaited.containsKey(tag);
        Flight flight = land(lane, tag);
        lane.failures = 0;
        if (wasAwaited) {
            lane.lastServed = now;
            lane.newestServed = Math.max(lane.newestServed, flight.sentAt);
        }
        if (end(flight.submission)) {
            latestAnswered = Math.max(latestAnswered, flight.serial);
            // The estimator of RFC 6298.
            double error = now - flight.sentAt - latency;
            deviation += (Math.abs(error) - deviation) / 4;
            latency += error / 8;
        }
    }

    /** The validator has answered a submission with something else than a receipt that verified. */
    void onAttemptError(int validator, long tag, AttemptError error, long now) {
        Lane lane = lanes.get(validator);
        lane.health.eject(now, error.ejection);
        boolean wasAwaited = lane.awaited.containsKey(tag);
        Submission submission = land(lane, tag).submission;
        if (!open.containsKey(tag)) {
            return;
        }
        if (error.replaces(submission.reason)) {
            submission.reason = "endpoint " + validator + ": " + error.getMessage();
        }
        submission.tried.set(validator);
        Optional<DeclinedException> declined = submission.declines.note(validator, lane.health.isListed, error);
        if (declined.isPresent()) {
            fail(submission, declined.get());
        } else if (wasAwaited) {
            submission.notBefore = now + error.backoff(++submission.failures, random);
            backingOff.add(submission);
        }
    }

    /** The validator's stream has broken, fallen silent or told a lie. */
    void onFailure(int validator, AttemptError error, long now) {
        Lane lane = lanes.get(validator);
        lane.health.eject(now, error.ejection);
        lane.reopenAt = now + error.backoff(++lane.failures, random);
        List.copyOf(lane.unanswered.keySet()).forEach(tag -> onAttemptError(validator, tag, error, now));
        close(lane);
    }

    /** Gives every submission up. */
    void failAll(EpochalException error) {
        List.copyOf(open.values()).forEach(submission -> fail(submission, error));
    }

    /** Must be called once in each {@link Limits#TICK}. */
    void onTick(long now) {
        while (!deadlines.isEmpty() && deadlines.first().deadline <= now) {
            fail(deadlines.first(), new OutcomeUnknownException(deadlines.first().reason));
        }
        long timeout = (long) Math.min(Math.max(latency + 4 * deviation, Limits.MIN_TIMEOUT), Limits.MAX_TIMEOUT);
        boolean mayProbe = true;
        for (Lane lane : lanes) {
            lane.silence = lane.unanswered.isEmpty() ? 0 : lane.silence + Limits.TICK;
            lane.idleness = lane.awaited.isEmpty() && queue.isEmpty() ? lane.idleness + Limits.TICK : 0;
            // A timeout that keeps failing grows, so that a slow link is used in the end.
            if (lane.silence > Limits.MIN_TIMEOUT << Math.min(lane.failures, 3)) {
                onFailure(lane.validator, AttemptError.unnamed("it is silent", Limits.EJECT_SLOW), now);
            } else if (lane.isOpen && lane.idleness > Limits.IDLE_STREAM) {
                close(lane);
            } else {
                mayProbe = moveOverdue(lane, timeout, mayProbe, now);
            }
        }
    }

    /** Sends as much of the queue as there is credit for. It should be called after any events. */
    void dispatch(long now) {
        while (!backingOff.isEmpty() && backingOff.first().notBefore <= now) {
            Submission submission = backingOff.pollFirst();
            queue.put(submission.tag, submission);
        }
        // A validator that grants no credit although nothing is awaited from it must not keep others from being used.
        List<Lane> usable = lanes.stream()
                .filter(lane -> lane.health.isInUse)
                .filter(lane -> lane.reopenAt <= now && (lane.hasRoom() || !lane.awaited.isEmpty()))
                .toList();
        List<Lane> inUse = healthiest(usable, now).limit(Limits.MAX_SPREAD).toList();
        var batches = new TreeMap<Integer, Map<Long, Request>>();
        var waiting = queue.values().iterator();
        while (waiting.hasNext() && inUse.stream().anyMatch(Lane::hasRoom)) {
            Submission submission = waiting.next();
            choose(usable, submission, now).ifPresent(lane -> {
                waiting.remove();
                launch(lane, submission, now);
                batches.computeIfAbsent(lane.validator, validator -> new LinkedHashMap<>())
                        .put(submission.tag, submission.request);
            });
        }
        batches.forEach(output::send);
    }

    /** Among the best lanes that the submission may use, takes the first with little in flight, or else the shortest. */
    private static Optional<Lane> choose(List<Lane> usable, Submission submission, long now) {
        return healthiest(
                        usable.stream().filter(lane -> lane.mayTake(submission)).toList(), now)
                .sorted(Comparator.comparing(lane -> submission.tried.get(lane.validator)))
                .limit(Limits.MAX_SPREAD)
                .filter(Lane::hasRoom)
                .min(Comparator.comparingLong(lane -> lane.used < Limits.SPREAD_FROM ? 0 : lane.used));
    }

    /** Returns the lanes that are not ejected, or all of them if all are. */
    private static Stream<Lane> healthiest(List<Lane> lanes, long now) {
        List<Lane> healthy =
                lanes.stream().filter(lane -> !lane.health.isEjected(now)).toList();
        return (healthy.isEmpty() ? lanes : healthy).stream();
    }

    private void launch(Lane lane, Submission submission, long now) {
        if (submission.tried.get(lane.validator)) {
            // No other validator could take it, so a new round begins.
            submission.tried.clear();
        }
        if (submission.failures == 0) {
            submission.reason = "it was sent, and may still be pending";
        }
        var flight = new Flight(submission, nextSerial++, now, lane.freed);
        lane.unanswered.put(submission.tag, flight);
        lane.awaited.put(submission.tag, flight);
        lane.used += units(submission.request);
        lane.isOpen = true;
    }

    private Flight land(Lane lane, long tag) {
        Flight flight = lane.unanswered.remove(tag);
        lane.awaited.remove(tag);
        lane.used -= units(flight.submission.request);
        lane.freed += units(flight.submission.request);
        return flight;
    }

    /** Puts what is overdue back in the queue, and returns whether a probe may still be sent in this tick. */
    private boolean moveOverdue(Lane lane, long timeout, boolean mayProbe, long now) {
        for (var flights = lane.awaited.values().iterator(); flights.hasNext(); ) {
            Flight flight = flights.next();
            boolean isOvertaken = flight.serial < latestAnswered;
            if (now <= flight.sentAt + lane.patienceFor(flight, timeout, now) || !(isOvertaken || mayProbe)) {
                break;
            }
            if (lanes.stream().noneMatch(other -> other.mayTake(flight.submission))) {
                continue;
            }
            if (isOvertaken) {
                lane.health.eject(now, Limits.EJECT_SLOW);
            } else {
                mayProbe = false;
            }
            flights.remove();
            flight.submission.tried.set(lane.validator);
            queue.put(flight.submission.tag, flight.submission);
        }
        return mayProbe;
    }

    private void close(Lane lane) {
        lane.unanswered.clear();
        lane.used = 0;
        lane.credit = Limits.INITIAL_CREDIT;
        lane.silence = 0;
        lane.isOpen = false;
        output.close(lane.validator);
    }

    private void fail(Submission submission, EpochalException error) {
        end(submission);
        output.fail(submission.tag, error);
    }

    /** Returns whether it was still open. */
    private boolean end(Submission submission) {
        queue.remove(submission.tag);
        backingOff.remove(submission);
        deadlines.remove(submission);
        lanes.forEach(lane -> lane.awaited.remove(submission.tag));
        return open.remove(submission.tag) != null;
    }

    private static Comparator<Submission> by(ToLongFunction<Submission> time) {
        return Comparator.comparingLong(time).thenComparingLong(submission -> submission.tag);
    }
}
