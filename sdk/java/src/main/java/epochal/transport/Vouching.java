package epochal.transport;

import epochal.trust.LightClient;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;

/**
 * Whose word rules out retired keys: half of a client's own endpoints, or one of them and a quorum of the committee.
 * {@code docs/formats.md} has the rule.
 *
 * @param given the client's own endpoints, each of which counts whether or not it takes the token
 * @param book null if the client is held to one endpoint
 */
record Vouching(List<Endpoint> given, AddressBook book, Owners owners, LightClient trust) {
    /** Returns how many of a client's endpoints are enough: half, and one only if it is the only one. */
    static int enoughOf(int endpoints) {
        return endpoints < 2 ? 1 : Math.max(2, (endpoints + 1) / 2);
    }

    /** Returns whether these are enough of its own, counting the departed ones that they stand in for. */
    boolean areEnoughOwn(Collection<Endpoint> heard) {
        return countOwn(heard) >= enoughOf(given.size());
    }

    /** Returns what is lacking, unless these are enough. */
    Optional<String> whyTooFew(Collection<Endpoint> heard, Collection<Endpoint> rejecting) {
        if (areEnoughOwn(heard)) {
            return Optional.empty();
        }
        List<String> urls =
                rejecting.stream().map(Endpoint::toString).sorted().limit(8).toList();
        String advice = urls.isEmpty()
                ? "If banks have left or moved, put their present endpoints in the profile"
                : "This credential is rejected at " + String.join(", ", urls)
                        + ": have it listed there, or take those out of the profile";
        return (book == null ? Optional.of("it has no other endpoint") : book.whyNoQuorum(heard, trust))
                .map(why -> "%d of %d, where it takes %d. No quorum makes up for them, since %s. %s"
                        .formatted(countOwn(heard), given.size(), enoughOf(given.size()), why, advice));
    }

    /** Returns whether these are enough, and the rest of so many are a minority by their number or their stake. */
    boolean areMost(Collection<Endpoint> answered, int asked) {
        boolean isMost = 2 * answered.size() > asked || (book != null && book.isQuorum(answered));
        return isMost && whyTooFew(answered, List.of()).isEmpty();
    }

    private long countOwn(Collection<Endpoint> heard) {
        var vouching = new HashSet<>(heard);
        if (book != null) {
            vouching.addAll(book.stoodInFor(vouching, owners));
        }
        return given.stream().filter(vouching::contains).count();
    }
}
