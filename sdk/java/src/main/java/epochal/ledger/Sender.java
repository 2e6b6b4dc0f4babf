package epochal.ledger;

import java.util.Locale;

/** Who signs a request. Each sender has its own sequences. */
public record Sender(Role role, int number) {
    /** The kinds of sender, in the order of their numbers. */
    public enum Role {
        /** A service that owns accounts. */
        CLIENT,
        /** A member bank. */
        OPERATOR,
        /** One of those who approve motions. */
        GOVERNOR,
        /** A validator. */
        NODE,
        /** A member bank, by its recovery key. */
        RECOVERY
    }

    /** Returns the client with that number. */
    public static Sender client(int number) {
        return new Sender(Role.CLIENT, number);
    }

    /** Returns the operator of that member. */
    public static Sender operator(int member) {
        return new Sender(Role.OPERATOR, member);
    }

    /** Returns the API's name for it, such as {@code client:7}. */
    @Override
    public String toString() {
        return role.name().toLowerCase(Locale.ROOT) + ":" + Integer.toUnsignedString(number);
    }
}
