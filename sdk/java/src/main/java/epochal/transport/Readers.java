package epochal.transport;

import epochal.VerificationException;
import epochal.VerificationException.Reason;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Reads page after page, which a liar may make as short or as slow as it likes.
 *
 * <p>So a reader regularly puts a call to another endpoint as well, in the background. If that <em>trial</em> gives over
 * twice as many items a second as the reader has been getting, its endpoint <em>leads</em>: it is asked first, and
 * alone, for as long as it gives full pages in time.
 */
public final class Readers {
    /** A reader is known by what it reads, and by where its next page begins. */
    private record Place(Object subject, long start) {}

    /** With the milliseconds for which it is asked alone. */
    private record Leader(Endpoint endpoint, long headStart) {}

    private static final class Reader {
        /** Who gave the latest page. */
        volatile Endpoint source;

        volatile Leader leader;
        /** Whether it had a backlog at every call between the last two trials, so its rate is no quiet log's. */
        volatile boolean wasBehind;
        /** Items a nanosecond, in that time. The rest is counted since the last trial. */
        volatile double rate;

        /** The furthest end of its pages and its trials. */
        private long end;

        private boolean hasCaughtUp;
        private long pages;
        private long items;
        private long waited;

        synchronized boolean claimTrial(long start) {
            boolean isDue = pages >= Limits.TRIAL_PAGES && waited / 1_000_000 >= Limits.TRIAL_GAP;
            if (isDue) {
                rate = (double) items / waited;
                wasBehind = !hasCaughtUp;
                hasCaughtUp = false;
                pages = items = waited = 0;
            }
            hasCaughtUp |= start >= end;
            return isDue;
        }

        synchronized void noteEnd(Reads.Page<?> page) {
            end = Math.max(end, page.end());
        }

        synchronized void count(int more, long nanos) {
            pages++;
            items += more;
            waited += nanos;
        }
    }

    /** The one that read last is last. */
    private final Map<Place, Reader> readers = new LinkedHashMap<>();

    /** Returns a page of the log. An honest one is scant where a file of the log ends, so that counts as an answer. */
    public <T> T log(Reads among, long start, long seen, Function<Endpoint, Reads.Page<T>> attempt) {
        return read(among, new Place("log", start), attempt, left -> left.ask(seen, attempt));
    }

    /** Returns a page of a feed, a statement or a list of accounts. */
    public <T> T list(Reads among, Object subject, long start, long seen, Function<Endpoint, Reads.Page<T>> attempt) {
        return read(among, new Place(subject, start), attempt, left -> left.askForPage(seen, attempt));
    }

    /** Returns lines that are never proved to be all. They get no trials, which a liar could win and then leave some out. */
    public static <T> T selection(Reads among, long seen, Function<Endpoint, Reads.Page<T>> attempt) {
        return among.askForPage(seen, attempt).content();
    }

    private <T> T read(
            Reads among, Place place, Function<Endpoint, Reads.Page<T>> attempt, Function<Reads, Reads.Page<T>> usual) {
        if (among.endpoints().size() == 1) {
            return usual.apply(among).content();
        }
        long began = System.nanoTime();
        Reader reader = find(place);
        if (reader.claimTrial(place.start)) {
            CompletableFuture.runAsync(() -> tryOthers(among, reader, 1, attempt), Scheduling.WORKERS);
        }
        Leader leader = reader.leader;
        Optional<Reads.Page<T>> led = Optional.empty();
        if (leader != null) {
            led = among.tryAny(List.of(leader.endpoint), leader.headStart, acrossAClose(attempt));
            if (reader.leader == leader
                    && led.filter(each -> each.hasMore() && !each.isScant()).isEmpty()) {
                reader.leader = null;
            }
        }
        Reads.Page<T> page = led.orElseGet(() -> usual.apply(among.since(began)));
        boolean isNew = reader.source == null;
        reader.source = page.source();
        if (isNew && page.isScant()) {
            // It may read no second page, so it waits for a trial of its first.
            int items = page.items();
            page = tryOthers(among.since(began), reader, Limits.FIRST_TRIAL_WIDTH, attempt)
                    .filter(other -> other.items() > items)
                    .orElse(page);
        }
        reader.noteEnd(page);
        reader.count(page.items(), System.nanoTime() - began);
        move(reader, place, new Place(place.subject, page.next()));
        return page.content();
    }

    /** Asks once more if a close has retired the page's proof on its way. */
    private static <T> Function<Endpoint, T> acrossAClose(Function<Endpoint, T> attempt) {
        return endpoint -> {
            try {
                return attempt.apply(endpoint);
            } catch (VerificationException e) {
                if (e.reason() != Reason.RETIRED && e.reason() != Reason.BEHIND) {
                    throw e;
                }
                return attempt.apply(endpoint);
            }
        };
    }

    /** Asks each of so many other endpoints than the reader's last. The first page ends it. */
    private static <T> Optional<Reads.Page<T>> tryOthers(
            Reads among, Reader reader, int width, Function<Endpoint, Reads.Page<T>> attempt) {
        var others = new ArrayList<>(among.endpoints());
        others.remove(reader.source);
        Collections.shuffle(others);
        long began = System.nanoTime();
        Optional<Reads.Page<T>> answer =
                among.tryAny(others.stream().limit(width).toList(), 2 * Limits.CALL_TIMEOUT, acrossAClose(attempt));
        long took = System.nanoTime() - began;
        answer.ifPresent(reader::noteEnd);
        answer.filter(page -> page.items() > 2 * reader.rate * took).ifPresent(page -> {
            // A liar could hold a page back to stall the next. So one that is short, or only beats a quiet log, earns
            // no time.
            boolean earns = page.items() >= Limits.PAGE_ENTRIES && reader.wasBehind;
            reader.leader = new Leader(page.source(), Limits.MIN_TIMEOUT + (earns ? 2 * took / 1_000_000 : 0));
        });
        return answer;
    }

    private synchronized Reader find(Place place) {
        return Objects.requireNonNullElseGet(readers.get(place), Reader::new);
    }

    private synchronized void move(Reader reader, Place from, Place to) {
        readers.remove(from);
        readers.put(to, reader);
        if (readers.size() > Limits.MAX_READERS) {
            readers.remove(readers.keySet().iterator().next());
        }
    }
}
