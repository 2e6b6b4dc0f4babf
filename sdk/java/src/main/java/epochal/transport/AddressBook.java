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
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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

    /** Makes the connection for what a member has listed. */
    public interface Connector {
        /** Returns one of the client's own if that is the same, and none if it cannot be used. */
        Optional<Endpoint> connect(int member, ApiEndpoint listed);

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

    private final List<Endpoint> given;
    private final Connector connector;
    /** The file of this set of endpoints, and then the common one. There are none without a trust file. */
    private final List<Path> files;

    private final List<Endpoint> inUse;
    /** Each member's place in that list. Calls name endpoints by their places, so a member keeps its own for good. */
    private final Map<Integer, Integer> places = new HashMap<>();

    private List<Map<ApiEndpoint, Endpoint>> members = List.of();
    private Listings listings;
    private Listings saved;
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
                        .map(extension -> SeenFile.withExtension(fence.trustFile(), extension))
                        .toList();
        inUse = new CopyOnWriteArrayList<>(given);
        var none = new Listings(MAGIC, latest.network(), List.of(), List.of(), List.of(), List.of());
        List<Optional<Listings>> found =
                files.stream().map(file -> load(file, latest.network())).toList();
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
    private static Optional<Listings> load(Path file, Bytes network) {
        try {
            return Optional.of(Borsh.decode(Listings.class, Files.readAllBytes(file)))
                    .filter(found -> found.magic.equals(MAGIC) && found.network.equals(network));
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
        List<Seat> there = listings.seats.stream()
                .filter(seat -> of(seat.member()).values().stream().anyMatch(caughtUp::contains))
                .toList();
        BigInteger held = stakeOf(there.stream());
        BigInteger rest = stakeOf(listings.seats.stream()).subtract(held);
        // Seats count too, or else one large bank would stop the client for good by moving.
        boolean areTwoThirds = held.compareTo(rest.shiftLeft(1)) >= 0 || 3 * there.size() >= 2 * listings.seats.size();
        boolean areEnough =
                there.size() >= Math.min(2, listings.seats.size()) && held.compareTo(rest) >= 0 && areTwoThirds;
        return given.stream()
                .filter(each -> listings.departed.contains(audienceOf(each)))
                .filter(each -> areEnough
                        || there.stream()
                                .anyMatch(seat -> owners.confirms(audienceOf(each), audienceOfMember(seat.member()))))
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
