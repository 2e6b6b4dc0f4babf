package epochal;

import static epochal.MalformedException.require;

import epochal.ledger.Overseer;
import epochal.trust.DirectoryPage;
import java.util.List;
import java.util.Locale;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Each member's BIC, settlement accounts, encryption keys and endpoints, and the overseer.
 *
 * @param members by number; later members have listed nothing
 * @param removed the members that other banks cannot pay, because they were removed or evicted
 */
public record Directory(
        Optional<Overseer> overseer, List<DirectoryPage.Listing> members, List<Integer> removed, Scheme scheme) {
    /** Creates one in which no member stands removed, and the scheme sets nothing. */
    public Directory(Optional<Overseer> overseer, List<DirectoryPage.Listing> members) {
        this(overseer, members, List.of(), Scheme.EMPTY);
    }

    /**
     * Returns the member that has or sponsors a BIC, or throws {@link NoSuchElementException}. One of 8 characters is
     * the same with {@code XXX} added.
     */
    public int memberWith(String bic) {
        var whole = Optional.of(whole(bic));
        return IntStream.range(0, members.size())
                .filter(member -> members.get(member).bic().equals(whole))
                .boxed()
                .findFirst()
                .or(() -> participant(bic).map(Scheme.Participant::sponsor))
                .orElseThrow(() -> new NoSuchElementException("no member has the BIC " + bic));
    }

    /** Returns the account at which that bank is paid in a currency, or throws {@link NoSuchElementException}. */
    public long accountOf(String bic, String currency) {
        int member = memberWith(bic);
        if (removed.contains(member)) {
            throw new NoSuchElementException(bic + " has been removed from the network, and cannot be paid");
        }
        var sponsored = participant(bic).map(Scheme.Participant::accounts);
        return sponsored.orElseGet(() -> members.get(member).accounts()).stream()
                .filter(listed -> listed.currency().equals(currency))
                .findFirst()
                .orElseThrow(() -> new NoSuchElementException(bic + " has listed no settlement account in " + currency))
                .account();
    }

    private Optional<Scheme.Participant> participant(String bic) {
        String whole = whole(bic);
        return scheme.participants().stream()
                .filter(participant -> participant.bic().equals(whole))
                .findFirst();
    }

    private static String whole(String bic) {
        require(bic.matches("\\p{Alnum}{8}(\\p{Alnum}{3})?"), bic + " is not a BIC, like BANKDEFF");
        return (bic + "XXX").substring(0, 11).toUpperCase(Locale.ROOT);
    }
}
