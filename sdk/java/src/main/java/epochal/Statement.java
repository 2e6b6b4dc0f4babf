package epochal;

import epochal.core.Answer;
import epochal.ledger.Movement;
import epochal.ledger.PaymentId;
import java.math.BigInteger;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;

/**
 * An account's statement, in which the lines, their completeness and every balance are proved.
 *
 * @param mark where it ends; keep it, and the next statement has to read only what came after
 * @param time no line that is missing here can have this time or an earlier one
 * @param start where it begins
 * @param epoch the epoch in which it was read
 */
public record Statement(
        BigInteger opening, List<Line> lines, BigInteger closing, Mark mark, Instant time, Mark start, long epoch) {
    /** A position, how many lines the account is known to have had through it, and the time of the last of those. */
    public record Mark(long position, long postings, Instant lastLine) {
        /** The mark before any account's first line. */
        public static final Mark START = new Mark(0, 0, Instant.EPOCH);
    }

    /** One movement, by how much it changed the account's balance, and the balance after it. */
    public record Line(long position, Instant time, Movement movement, BigInteger change, BigInteger balance) {
        /** Returns its id. That of a payment is what a return names. */
        public PaymentId id() {
            return new PaymentId(position, movement.index());
        }
    }

    static Statement read(Answer answer) {
        return new Statement(
                answer.read(BigInteger.class),
                answer.list(Statement::readLine),
                answer.read(BigInteger.class),
                answer.read(Mark.class),
                answer.read(Instant.class),
                answer.read(Mark.class),
                answer.u64());
    }

    private static Line readLine(Answer answer) {
        long position = answer.u64();
        answer.u64(); // A line here has no epoch.
        Instant time = answer.read(Instant.class);
        Movement movement = answer.read(Movement.class);
        // The change has 128 bits, and a sign.
        BigInteger change = answer.read(BigInteger.class)
                .add(BigInteger.valueOf(answer.u64()).shiftLeft(64));
        return new Line(position, time, movement, change, answer.read(BigInteger.class));
    }

    /**
     * Returns the part before a cut-off, such as the end of a business day.
     *
     * @throws IllegalArgumentException if that has not passed, or lies before the mark that the statement began at
     */
    public Statement before(Instant cutoff) {
        if (start.postings > 0 && !cutoff.isAfter(start.lastLine)) {
            throw new IllegalArgumentException("the mark lies after the cut-off; give an earlier mark");
        }
        // Lines have whole microseconds, and a cut-off may not.
        Instant last = cutoff.minusNanos(1).truncatedTo(ChronoUnit.MICROS);
        if (last.isAfter(time)) {
            throw new IllegalArgumentException("the period is not over: the statement reaches only to " + time);
        }
        List<Line> kept =
                lines.stream().takeWhile(line -> line.time.isBefore(cutoff)).toList();
        int later = lines.size() - kept.size();
        Instant lastLine = kept.isEmpty() ? start.lastLine : kept.get(kept.size() - 1).time;
        Mark end = later == 0 ? mark : new Mark(lines.get(kept.size()).position - 1, mark.postings - later, lastLine);
        BigInteger balance = kept.isEmpty() ? opening : kept.get(kept.size() - 1).balance;
        return new Statement(opening, kept, balance, end, last, start, epoch);
    }
}
