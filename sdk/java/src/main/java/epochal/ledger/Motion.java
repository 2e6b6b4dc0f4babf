package epochal.ledger;

import static epochal.MalformedException.require;

import epochal.codec.Bytes;
import epochal.codec.Fixed;
import epochal.codec.Variant;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Optional;

/** What the governors decide. */
public sealed interface Motion {
    /** Admits a member. The ceiling is the most stake that it may ask for. */
    @Variant(0)
    record Admit(
            String name,
            @Fixed(32) Bytes operatorKey,
            @Fixed(64) Bytes operatorProof,
            @Fixed(32) Bytes nodeKey,
            @Fixed(64) Bytes nodeProof,
            String address,
            Optional<BigInteger> ceiling)
            implements Motion {
        /** Checks the name and the address. */
        public Admit {
            int size = name.getBytes(StandardCharsets.UTF_8).length;
            boolean isPrintable = name.chars().noneMatch(Character::isISOControl);
            require(size >= 1 && size <= 64 && isPrintable, "a name is 1 to 64 printable bytes");
            Rules.address(address);
        }
    }

    /** Removes a member. */
    @Variant(1)
    record Remove(int member) implements Motion {}

    /** Closes the epoch before its time. */
    @Variant(2)
    record EarlyClose(long call) implements Motion {}

    /** Replaces a governor's key. */
    @Variant(3)
    record ReplaceGovernor(
            int governor, @Fixed(32) Bytes key, @Fixed(64) Bytes proof) implements Motion {}

    /** Sets the most stake that a member may ask for. */
    @Variant(4)
    record SetCeiling(int member, BigInteger ceiling) implements Motion {}

    /** Sets how much a member may add to the state. */
    @Variant(5)
    record SetQuota(int member, Quota quota) implements Motion {}

    /** Consents to protocol versions up to this one. */
    @Variant(6)
    record AllowVersion(int version) implements Motion {}

    /** Registers a currency, or changes the client that may issue it. Its decimals never change. */
    @Variant(7)
    record SetCurrency(@Fixed(4) String currency, byte decimals, Optional<Integer> issuer) implements Motion {
        /** Checks the code and the decimals. */
        public SetCurrency {
            Rules.currency(currency);
            require(decimals >= 0 && decimals <= 18, "a currency has at most 18 decimals");
        }
    }

    /** Sets which payments of all a member's accounts are stopped. */
    @Variant(8)
    record FreezeMember(int member, Freeze freeze) implements Motion {}

    /** Changes the network's rules from the next ordinary close. One that is empty stays as it is. */
    @Variant(9)
    record SetRules(
            Optional<Long> epochSeconds,
            Optional<Long> trustingSeconds,
            Optional<Long> unbondingSeconds,
            Optional<BigInteger> minStake,
            Optional<Quota> quota)
            implements Motion {}

    /** Lets a member's pending change of key go ahead, though its other key disputes it. */
    @Variant(10)
    record UpholdKeyChange(
            int member, KeyRole replaces, @Fixed(32) Bytes key) implements Motion {}

    /** Names a public archive on which the network relies. */
    @Variant(11)
    record AddArchive(String location) implements Motion {}

    /** Stops relying on a public archive. */
    @Variant(12)
    record DropArchive(String location) implements Motion {}

    /** Accepts that a range of the log is lost. */
    @Variant(13)
    record WaiveHistory(long first, long last) implements Motion {}

    /** Cancels a member's request to join or to raise its stake. */
    @Variant(14)
    record CancelJoin(int member) implements Motion {}

    /** Evicts a member that is accused on evidence against a retired key. */
    @Variant(15)
    record Evict(int member) implements Motion {}

    /** Frees the deposit of a member that is accused on evidence against a retired key. */
    @Variant(16)
    record Acquit(int member) implements Motion {}

    /** Accepts that the checkpoints before a position are lost. */
    @Variant(17)
    record WaiveCheckpoints(long before) implements Motion {}

    /** Gives a member its BIC in the directory, or takes it away. */
    @Variant(18)
    record SetBic(int member, Optional<String> bic) implements Motion {}

    /** Names the overseer, replaces its keys, or ends its oversight. */
    @Variant(19)
    record SetOverseer(Optional<Overseer> overseer) implements Motion {}

    /** Sets how much new stake may miss a roll call and hold up no other change. */
    @Variant(20)
    record SetSpareStake(BigInteger stake) implements Motion {}

    /** Sets how long a leader stays while nobody objects. */
    @Variant(21)
    record SetTerm(int seconds) implements Motion {}

    /** Sets when business days end, from a date in days since 1970 until that of any later change. */
    @Variant(22)
    record SetCutoff(int from, Cutoff cutoff) implements Motion {}

    /** Sets the longest that a hold between two banks lasts. */
    @Variant(23)
    record SetTimeLimit(Optional<Integer> seconds) implements Motion {}

    /** Sets the most that one payment between two banks may be for, in minor units. */
    @Variant(24)
    record SetLargestAmount(@Fixed(4) String currency, Optional<BigInteger> amount, boolean holdsOnly)
            implements Motion {}

    /** Lets a member list accounts under the BIC of an indirect participant. */
    @Variant(25)
    record AddParticipant(int sponsor, String bic, String name) implements Motion {}

    /** Takes an indirect participant out of the directory. */
    @Variant(26)
    record DropParticipant(String bic) implements Motion {}

    /** Admits a member that runs no node. */
    @Variant(27)
    record AdmitWithoutNode(
            String name,
            @Fixed(32) Bytes operatorKey,
            @Fixed(64) Bytes operatorProof) implements Motion {}

    /** A member's two offline keys, in the order of their numbers. */
    enum KeyRole {
        /** The key that signs its administrative requests. */
        OPERATOR,
        /** The key that can replace that one. */
        RECOVERY
    }

    /** How much one member may add to the state. */
    record Quota(long clients, long accounts, long windows, long holds) {}
}
