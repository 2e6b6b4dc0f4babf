package epochal.transport;

import static epochal.VerificationException.verifyThat;

import epochal.MalformedException;
import epochal.codec.Borsh;
import epochal.codec.Bytes;
import epochal.codec.Fixed;
import epochal.ledger.ApiEndpoint;
import epochal.ledger.Seat;
import epochal.trust.Checkpoint;
import epochal.trust.CommitProof;
import epochal.trust.DirectoryPage;
import epochal.trust.LedgerHead;
import epochal.trust.LightClient;
import epochal.trust.RecordsProof;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.Stream;
import org.bouncycastle.jcajce.provider.digest.SHA512;

/**
 * Where the members' nodes are, by the latest directory that was proved. A listing speaks only for its own member: it
 * never replaces an endpoint that the client was given, nor another member's. {@code docs/formats.md} has the rules.
 */
public final class AddressBook implements AutoCloseable {
    private static final Bytes MAGIC = Bytes.of("epochal endpoints 1\n".getBytes(StandardCharsets.US_ASCII));
    private static final Bytes TERM_MAGIC = Bytes.of("epochal term 1\n".getBytes(StandardCharsets.US_ASCII));

    /** Makes the connection for what a member has listed. */
    public interface Connector {
        /** Returns one of the client's own if that is the same, and none if it cannot be used. */
        Optional<Endpoint> connect(int member, ApiEndpoint listed);

        /** Returns whether the client calls endpoints that it was not given. If not, the book only says whose its own are. */
        boolean follows();

        /** Returns the {@code host:port} of a URL, or null if it has none. */
        String audience(String url);
    }

    private record Member(List<ApiEndpoint> endpoints) {}

    /**
     * What enough endpoints have vouched for.
     *
     * @param seats the committee at that time, since a later checkpoint may be forged, and seat only the forger
     * @param departed the audiences of the client's own endpoints that it has seen leave or move, in order
     */
    private record Listings(
            @Fixed(20) Bytes magic,
            @Fixed(32) Bytes network,
            List<Bytes> digests,
            List<Member> members,
            List<Seat> seats,
            List<String> departed) {
        List<Map.Entry<Integer, ApiEndpoint>> seated() {
            return seats.stream()
                    .map(Seat::member)
                    .filter(member -> member < members.size())
                    .flatMap(member -> members.get(member).endpoints.stream().map(each -> Map.entry(member, each)))
                    .toList();
        }
    }

    /**
     * Until when a quorum may vouch at the endpoints of some listings. Those may come from the file of another profile, or from
     * before a renewal of trust. So this is kept for one set of endpoints only, and names what their own poll has vouched for.
     *
     * @param closed the epoch of the checkpoint that seated the committee
     */
    private record Term(
            @Fixed(15) Bytes magic, @Fixed(32) Bytes network, long closed, List<Bytes> digests, Instant overdueAt) {}

    private final List<Endpoint> given;
    private final Connector connector;
    /** The file of this set of endpoints, and then the common one. There are none without a trust file. */
    private final List<Path> files;
    /** It is null without a trust file. */
    private final Path termFile;

    private final List<Endpoint> inUse;
    /** Each member's place in that list. Calls name endpoints by their places, so a member keeps its own for good. */
    private final Map<Integer, Integer> places = new HashMap<>();

    private List<Map<ApiEndpoint, Endpoint>> members = List.of();
    private Listings listings;
    private Listings saved;
    private Term term;
    private Term savedTerm;
    private boolean isClosed;

    /** Starts from the listings beside the trust file, unless the fence is null. */
    public AddressBook(Checkpoint latest, List<Endpoint> given, Connector connector, Fence fence) {
        this.given = given;
        this.connector = connector;
        List<String> own =
                given.stream().map(this::audienceOf).distinct().sorted().toList();
        String name = shortDigest(own.stream());
        files = fence == null
                ? List.of()
                : Stream.of("endpoints-" + name, "endpoints")
                        .limit(connector.follows() ? 2 : 1)
                        .map(extension -> SeenFile.withExtension(fence.trustFile(), extension))
                        .toList();
        termFile = fence == null ? null : SeenFile.withExtension(fence.trustFile(), "term-" + name);
        term = Optional.ofNullable(termFile)
                .flatMap(file -> load(Term.class, file))
                .filter(it -> it.magic.equals(TERM_MAGIC) && it.network.equals(latest.network()))
                .orElse(null);
        savedTerm = term;
        inUse = new CopyOnWriteArrayList<>(given);
        var none = new Listings(MAGIC, latest.network(), List.of(), List.of(), List.of(), List.of());
        List<Optional<Listings>> found = files.stream()
                .map(file -> load(Listings.class, file)
                        .filter(it -> it.magic.equals(MAGIC) && it.network.equals(latest.network())))
                .toList();
        saved = found.isEmpty() || found.contains(Optional.empty())
                ? none
                : found.get(0).orElseThrow();
        set(found.stream()
                .flatMap(Optional::stream)
                .max(Comparator.comparingLong(
                        each -> own.stream().filter(each.departed::contains).count()))
                .orElse(none));
        announce(latest);
    }

    /** Returns where calls go: the endpoints that were given, and then the committee's. The list changes in place. */
    public List<Endpoint> inUse() {
        return inUse;
    }

    /** They can be read again from the network, so a file that cannot be used counts as none. */
    private static <T> Optional<T> load(Class<T> type, Path file) {
        try {
            return Optional.of(Borsh.decode(type, Files.readAllBytes(file)));
        } catch (IOException | MalformedException e) {
            return Optional.empty();
        }
    }

    /** Returns what stands for a set of words in a file's name. */
    static String shortDigest(Stream<String> words) {
        byte[] text = String.join(" ", words.distinct().sorted().toList()).getBytes(StandardCharsets.UTF_8);
        return "%016x"
                .formatted(ByteBuffer.wrap(new SHA512.Digest().digest(text)).getLong());
    }

    /** Writes the files if they lack the listings. It takes no lock, since any writer's listings will do. */
    synchronized void save() throws IOException {
        if (!isClosed && !listings.equals(saved)) {
            for (Path file : files) {
                DurableFiles.replace(file, Borsh.encode(listings));
            }
            saved = listings;
        }
        if (!isClosed && termFile != null && !Objects.equals(term, savedTerm)) {
            DurableFiles.replace(termFile, Borsh.encode(term));
            savedTerm = term;
        }
    }

    /** Learns when the epoch after this checkpoint is overdue, once the directory has been read under it. */
    void readTerm(Endpoint source, Checkpoint vouched, Function<CommitProof, LedgerHead> trust) {
        List<Bytes> digests;
        synchronized (this) {
            digests = listings.digests;
            if (term != null && term.closed == vouched.epoch() && term.digests.equals(digests)) {
                return;
            }
        }
        RecordsProof proof = source.firstLeaf();
        long length = proof.epochSeconds(trust.apply(proof.commitProof()));
        long overrun = Math.max(Limits.MIN_OVERRUN_SECONDS, Math.min(length, Limits.MAX_OVERRUN_SECONDS));
        Instant overdueAt = vouched.ledgerHead().time().plusSeconds(length).plusSeconds(overrun);
        synchronized (this) {
            term = new Term(TERM_MAGIC, vouched.network(), vouched.epoch(), digests, overdueAt);
        }
    }

    /** Brings the book up to date. The first page shows whether anything has changed. */
    LedgerHead read(
            Endpoint source,
            long minPosition,
            List<Seat> seats,
            Owners owners,
            Function<CommitProof, LedgerHead> trust) {
        var read = new ArrayList<Member>();
        DirectoryPage page = source.directory(0, minPosition);
        List<Bytes> digests = page.contents().digests();
        while (true) {
            LedgerHead head = trust.apply(page.commitProof());
            page.verify(read.size(), head);
            verifyThat(
                    head.position() >= minPosition && page.contents().digests().equals(digests),
                    "the directory is older than was asked, or has changed between pages");
            page.listings().forEach(listing -> read.add(new Member(listing.endpoints())));
            if (complete(digests, read, seats, owners)) {
                return head;
            }
            page = source.directory(read.size(), minPosition);
        }
    }

    /** Takes the listings if they are all there, and returns whether the book now has these digests and seats. */
    private synchronized boolean complete(List<Bytes> digests, List<Member> read, List<Seat> seats, Owners owners) {
        if (read.size() == digests.size() && !isClosed) {
            var next = new Listings(MAGIC, listings.network, digests, List.copyOf(read), seats, List.of());
            set(new Listings(MAGIC, next.network, digests, next.members, seats, departedBy(next, owners)));
        }
        return isClosed || (listings.digests.equals(digests) && listings.seats.equals(seats));
    }

    private List<String> departedBy(Listings next, Owners owners) {
        var staying = Set.copyOf(next.seated());
        List<String> unlisted = listings.seated().stream()
                .filter(each -> !staying.contains(each))
                .filter(each ->
                        !owners.denies(connector.audience(each.getValue().url()), audienceOfMember(each.getKey())))
                .map(each -> connector.audience(each.getValue().url()))
                .toList();
        Stream<String> own = given.stream().map(this::audienceOf).filter(unlisted::contains);
        return Stream.concat(listings.departed.stream(), own)
                .distinct()
                .sorted()
                .toList();
    }

    private String audienceOf(Endpoint endpoint) {
        return connector.audience(endpoint.toString());
    }

    /** An endpoint that stays keeps its health and its connection. */
    private void set(Listings next) {
        var connected = new ArrayList<Map<ApiEndpoint, Endpoint>>();
        for (Member member : next.members) {
            int number = connected.size();
            var own = new LinkedHashMap<ApiEndpoint, Endpoint>();
            member.endpoints.stream()
                    .distinct()
                    .forEach(listed -> Optional.ofNullable(of(number).get(listed))
                            .or(() -> connector.connect(number, listed))
                            .ifPresent(endpoint -> own.put(listed, endpoint)));
            connected.add(own);
        }
        var gone = new ArrayList<>(listed());
        members = connected;
        listings = next;
        gone.removeAll(listed());
        gone.forEach(Endpoint::close);
    }

    private Map<ApiEndpoint, Endpoint> of(int member) {
        return member < members.size() ? members.get(member) : Map.of();
    }

    /** Returns every member's, seated or not, since the client may have missed the close that gave it a seat. */
    synchronized List<Endpoint> listed() {
        return members.stream()
                .flatMap(own -> own.values().stream())
                .filter(each -> !given.contains(each))
                .toList();
    }

    /**
     * Returns the client's own endpoints that have departed, if these are enough of the committee. One that has named its
     * member needs only that member, whose word it always was.
     */
    synchronized List<Endpoint> stoodInFor(Collection<Endpoint> caughtUp, Owners owners) {
        List<Seat> there = seatsAmong(caughtUp);
        BigInteger held = stakeOf(there.stream());
        BigInteger rest = stakeOf(listings.seats.stream()).subtract(held);
        // Seats count too, or else one large bank would stop the client for good by moving.
        boolean areTwoThirds = held.compareTo(rest.shiftLeft(1)) >= 0 || 3 * there.size() >= 2 * listings.seats.size();
        boolean areEnough =
                there.size() >= Math.min(2, listings.seats.size()) && held.compareTo(rest) >= 0 && areTwoThirds;
        return given.stream()
                .filter(each -> connector.follows() && listings.departed.contains(audienceOf(each)))
                .filter(each -> areEnough
                        || there.stream()
                                .anyMatch(seat -> owners.confirms(audienceOf(each), audienceOfMember(seat.member()))))
                .toList();
    }

    /** Returns whether these speak for a quorum of the last vouched committee. */
    synchronized boolean isQuorum(Collection<Endpoint> heard) {
        BigInteger held = stakeOf(seatsAmong(heard).stream());
        return held.compareTo(stakeOf(listings.seats.stream()).subtract(held).shiftLeft(1)) > 0;
    }

    /** Returns what is lacking, unless these are one of the client's own and a quorum of a committee that is not overdue. */
    synchronized Optional<String> whyNoQuorum(Collection<Endpoint> heard, LightClient trust) {
        boolean isKnown = term != null
                && term.digests.equals(listings.digests)
                && trust.checkpointOf(term.closed)
                        .filter(it -> it.next().equals(listings.seats))
                        .isPresent();
        if (!isKnown) {
            return Optional.of("this client has yet to learn where the committee is");
        } else if (!Instant.now().isBefore(term.overdueAt)) {
            return Optional.of("the last committee that this client knows may have retired");
        } else if (!isQuorum(heard)) {
            BigInteger held = stakeOf(seatsAmong(heard).stream());
            BigInteger percent = held.multiply(BigInteger.valueOf(100)).divide(stakeOf(listings.seats.stream()));
            return Optional.of("only " + percent + "% of the stake vouches at listed endpoints");
        }
        return given.stream().anyMatch(heard::contains)
                ? Optional.empty()
                : Optional.of("one of the profile's endpoints must vouch with it");
    }

    /** Anyone on the way can answer at a plain address. Such a one counts only if the whole profile is no safer. */
    private List<Seat> seatsAmong(Collection<Endpoint> heard) {
        boolean isAllPlain = given.stream().allMatch(Endpoint::isPlain);
        Set<Endpoint> sure = Set.copyOf(
                heard.stream().filter(each -> isAllPlain || !each.isPlain()).toList());
        return listings.seats.stream()
                .filter(seat -> of(seat.member()).values().stream().anyMatch(sure::contains))
                .toList();
    }

    private String audienceOfMember(int member) {
        return "member " + member + " of " + listings.network;
    }

    private static BigInteger stakeOf(Stream<Seat> seats) {
        return seats.map(seat -> Borsh.unsigned(seat.stake())).reduce(BigInteger.ZERO, BigInteger::add);
    }

    /** Uses one endpoint of each seat, so that no member counts twice among those that decline a call. */
    synchronized void announce(Checkpoint latest) {
        var best = new LinkedHashMap<Integer, Endpoint>();
        for (Seat seat : latest.next()) {
            of(seat.member()).values().stream()
                    .max(Comparator.comparingLong(each -> each.caughtUpAt))
                    .filter(each -> !given.contains(each))
                    .ifPresent(each -> best.put(seat.member(), each));
        }
        best.forEach((member, endpoint) -> {
            endpoint.health.isListed = true;
            Integer place = places.putIfAbsent(member, inUse.size());
            if (place == null) {
                inUse.add(endpoint);
            } else {
                inUse.set(place, endpoint);
            }
        });
        places.forEach((member, place) -> inUse.get(place).health.isInUse = best.containsKey(member));
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        listed().forEach(Endpoint::close);
    }
}
