package epochal.ledger;

import static epochal.MalformedException.require;

import epochal.codec.Bytes;
import epochal.codec.Except;
import epochal.codec.Fixed;
import epochal.codec.Trailing;
import epochal.codec.Variant;
import epochal.ledger.Sender.Role;
import java.math.BigInteger;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** What a request asks for. */
public sealed interface Operation {
    /** Returns the operation that makes one transfer. */
    static Transfers transfer(Transfer transfer) {
        return new Transfers(false, List.of(transfer));
    }

    /** Returns the operation that sets a transfer's money aside for so long, in whole seconds. */
    static Hold hold(Transfer transfer, Duration duration) {
        require(duration.toSeconds() >= 1, "a hold lasts from 1 second to 7 days");
        return new Hold(transfer, Optional.empty(), Math.toIntExact(duration.toSeconds()));
    }

    /**
     * Returns the operation that sets a transfer's money aside until the deadline with which it is signed, however late
     * it reaches the log. It takes protocol version 4.
     */
    static Hold holdUntilDeadline(Transfer transfer) {
        return new Hold(transfer, Optional.empty(), Hold.UNTIL_DEADLINE);
    }

    /** Returns the same with a reason code that all can read, such as ISO 20022's AC04. */
    default Detailed withReason(String code) {
        return new Detailed(new Details(Optional.of(code), Optional.empty()), this);
    }

    /** Returns the same without any details. */
    default Operation bare() {
        return this instanceof Detailed detailed ? detailed.operation() : this;
    }

    /** Returns whether a sender of that role may ask for it. */
    default boolean mayBeSentBy(Role role) {
        return List.of(getClass().getAnnotation(SentBy.class).value()).contains(role);
    }

    /** Uses up a sequence and does nothing else. */
    @Variant(0)
    @SentBy({Role.CLIENT, Role.OPERATOR, Role.GOVERNOR, Role.RECOVERY})
    record Void() implements Operation {}

    /** Makes 1 to 1,024 transfers at one position. Unless it is all or nothing, each stands or falls alone. */
    @Variant(1)
    @SentBy(Role.CLIENT)
    record Transfers(boolean allOrNothing, List<Transfer> transfers) implements Operation {
        /** Checks the number of transfers. */
        public Transfers {
            transfers = List.copyOf(transfers);
            require(!transfers.isEmpty() && transfers.size() <= 1024, "a request holds from 1 to 1024 transfers");
        }
    }

    /** Opens an empty account. Its number is in {@link Outcome.Created}. */
    @Variant(2)
    @SentBy(Role.CLIENT)
    record OpenAccount(@Fixed(4) String currency) implements Operation {
        /** Checks the currency's code. */
        public OpenAccount {
            Rules.currency(currency);
        }
    }

    /** An operator registers a client. Its number is in {@link Outcome.Created}. */
    @Variant(3)
    @SentBy(Role.OPERATOR)
    record RegisterClient(@Fixed(32) Bytes key) implements Operation {}

    /** An operator replaces a client's key. */
    @Variant(4)
    @SentBy(Role.OPERATOR)
    record RotateClient(int client, @Fixed(32) Bytes key) implements Operation {}

    /** An operator revokes a client's key. */
    @Variant(5)
    @SentBy(Role.OPERATOR)
    record RevokeClient(int client) implements Operation {}

    /** An operator sets its member's stake, and bonds what is lacking from the account. */
    @Variant(6)
    @SentBy(Role.OPERATOR)
    record SetStake(BigInteger stake, long account) implements Operation {}

    /** An operator gives up its member's seat. */
    @Variant(7)
    @SentBy(Role.OPERATOR)
    record Leave() implements Operation {}

    /** An operator has released stake paid to the account. */
    @Variant(8)
    @SentBy(Role.OPERATOR)
    record Withdraw(long account) implements Operation {}

    /** An operator says where peers reach its validator. */
    @Variant(9)
    @SentBy(Role.OPERATOR)
    record SetAddress(String address) implements Operation {
        /** Checks the address. */
        public SetAddress {
            Rules.address(address);
        }
    }

    /** An operator replaces its own key. */
    @Variant(10)
    @SentBy(Role.OPERATOR)
    record RotateOperatorKey(
            @Fixed(32) Bytes key, @Fixed(64) Bytes proof) implements Operation {}

    /** An operator replaces its validator's key. */
    @Variant(11)
    @SentBy(Role.OPERATOR)
    record RotateNodeKey(@Fixed(32) Bytes key, @Fixed(64) Bytes proof) implements Operation {}

    /** An operator adds an observer. */
    @Variant(12)
    @SentBy(Role.OPERATOR)
    record AddObserver(@Fixed(32) Bytes key, @Fixed(64) Bytes proof) implements Operation {}

    /** An operator removes an observer. */
    @Variant(13)
    @SentBy(Role.OPERATOR)
    record RemoveObserver(@Fixed(32) Bytes key) implements Operation {}

    /** A governor approves a motion. */
    @Variant(14)
    @SentBy(Role.GOVERNOR)
    record Approve(Motion motion) implements Operation {}

    /** A node answers the roll call. */
    @Variant(15)
    @SentBy(Role.NODE)
    record Answer(long epoch, VotingKey key, @Fixed(48) Bytes possession, int newestVersion) implements Operation {}

    /** A node asks that the epoch close. */
    @Variant(16)
    @SentBy(Role.NODE)
    record Close(long epoch) implements Operation {}

    /** A node states how much of the log it holds. */
    @Variant(17)
    @SentBy(Role.NODE)
    record HoldHistory(long epoch, long through, long revision) implements Operation {}

    /** A node presents evidence of equivocation. */
    @Variant(18)
    @SentBy(Role.NODE)
    record Accuse(@Trailing Bytes evidence) implements Operation {}

    /** Creates money. The sender must be the issuer of the account's currency. */
    @Variant(19)
    @SentBy(Role.CLIENT)
    record Issue(long to, BigInteger amount, UUID reference) implements Operation {}

    /** Destroys money of the sender's own. */
    @Variant(20)
    @SentBy(Role.CLIENT)
    record Redeem(long from, BigInteger amount, UUID reference) implements Operation {}

    /** Sets money aside until the payee accepts or rejects it, or so many seconds have passed. */
    @Variant(21)
    @SentBy(Role.CLIENT)
    record Hold(Transfer transfer, Optional<CounterTransfer> counter, int seconds) implements Operation {
        /** The seconds of a hold that lasts until its request's deadline. */
        public static final int UNTIL_DEADLINE = 0;

        /** Checks the amount and the duration. */
        public Hold {
            require(transfer.amount().signum() > 0, "a hold is for more than 0");
            require(seconds >= 0 && seconds <= 604_800, "a hold lasts from 1 second to 7 days");
        }
    }

    /** Settles a hold. One with a counter-transfer is refused unless the exchange states both its legs. */
    @Variant(22)
    @SentBy(Role.CLIENT)
    record Accept(long hold, Optional<Exchange> exchange) implements Operation {}

    /** Gives a hold back to its payer. */
    @Variant(23)
    @SentBy(Role.CLIENT)
    record Reject(long hold) implements Operation {}

    /** Makes a transfer that names the earlier payment that it returns. See {@code Client.paymentProof}. */
    @Variant(24)
    @SentBy(Role.CLIENT)
    record Return(Transfer transfer, PaymentId original) implements Operation {}

    /** Closes an empty account for good. */
    @Variant(25)
    @SentBy(Role.CLIENT)
    record CloseAccount(long account) implements Operation {}

    /** An operator sets which payments of an account at its bank are stopped. */
    @Variant(26)
    @SentBy(Role.OPERATOR)
    record FreezeAccount(long account, Freeze freeze) implements Operation {}

    /** A node vouches for the public archives that hold old history. */
    @Variant(27)
    @SentBy(Role.NODE)
    record VouchArchives(long epoch, long revision) implements Operation {}

    /** An operator names its recovery key. To replace one, it sends this before the recovery delay and after it. */
    @Variant(28)
    @SentBy(Role.OPERATOR)
    record SetRecoveryKey(@Fixed(32) Bytes key, @Fixed(64) Bytes proof) implements Operation {}

    /** A recovery key replaces the operator key. It sends this before the recovery delay and after it. */
    @Variant(29)
    @SentBy(Role.RECOVERY)
    record RecoverOperatorKey(
            @Fixed(32) Bytes key, @Fixed(64) Bytes proof) implements Operation {}

    /** Withdraws the sender's pending request to replace the member's other key. */
    @Variant(30)
    @SentBy({Role.OPERATOR, Role.RECOVERY})
    record CancelKeyChange() implements Operation {}

    /** A node that has lost its voting key asks for a close that only renews the voting keys. */
    @Variant(31)
    @SentBy(Role.NODE)
    record RequestRekey(long epoch) implements Operation {}

    /** An operator replaces its member's API endpoints in the directory. */
    @Variant(32)
    @SentBy(Role.OPERATOR)
    record SetEndpoints(List<ApiEndpoint> endpoints) implements Operation {}

    /** An operator replaces the accounts at which its member takes payments that are addressed to its BIC. */
    @Variant(33)
    @SentBy(Role.OPERATOR)
    record SetSettlementAccounts(List<Long> accounts) implements Operation {}

    /** An operator names the key to which details for its member are sealed. */
    @Variant(34)
    @SentBy(Role.OPERATOR)
    record SetEncryptionKey(@Fixed(32) Bytes key) implements Operation {}

    /** An operator lists a credential, in place of any of its member's with the same key. */
    @Variant(35)
    @SentBy(Role.OPERATOR)
    record SetCredential(ListedCredential credential) implements Operation {}

    /** An operator takes one of its member's credentials off the ledger. */
    @Variant(36)
    @SentBy(Role.OPERATOR)
    record RevokeCredential(@Fixed(32) Bytes key) implements Operation {}

    /** Another operation, with a reason code or sealed details. A {@link Request} gives the two apart. */
    @Variant(37)
    @SentBy(Role.CLIENT)
    record Detailed(Details details, @Except(37) Operation operation) implements Operation {
        /** Checks that the operation is between two accounts. */
        public Detailed {
            boolean isLone =
                    operation instanceof Transfers batch && batch.transfers().size() == 1;
            List<Class<?>> others =
                    List.of(Hold.class, Accept.class, Reject.class, Return.class, Message.class, Queue.class);
            require(isLone || others.contains(operation.getClass()), "details go with one payment or message");
        }
    }

    /** Moves no money, and appears in the feeds of both accounts' owners. It is there to carry details. */
    @Variant(38)
    @SentBy(Role.CLIENT)
    record Message(long from, long to, UUID reference) implements Operation {}

    /** Shows the ledger a payment, so that its payee can return it. {@code Client.paymentProof} makes one. */
    @Variant(39)
    @SentBy(Role.CLIENT)
    record ProvePayment(int index, Bytes entry, LogPath proof) implements Operation {}

    /** The hashes on either side of an entry in the log tree. */
    record LogPath(List<Bytes> before, List<Bytes> after) {}

    /** Lets another client of the same bank pay from an account. With no caps, it ends that. */
    @Variant(40)
    @SentBy({Role.CLIENT, Role.OPERATOR})
    record SetAllowance(long account, int client, Optional<Caps> caps) implements Operation {}

    /** The most that a client may pay from another's account, at a time and in a business day. */
    record Caps(BigInteger perPayment, BigInteger perDay) {}

    /** An operator names the client that may pay from any of its member's accounts into its own. */
    @Variant(41)
    @SentBy(Role.OPERATOR)
    record SetTreasury(Optional<Integer> client) implements Operation {}

    /** An operator makes an account's larger payments need a second client's approval. */
    @Variant(42)
    @SentBy(Role.OPERATOR)
    record RequireApproval(long account, Optional<ApprovalRule> rule) implements Operation {}

    /** The client that approves, and the largest amount that needs no approval. */
    record ApprovalRule(int approver, BigInteger above) {}

    /** Approves one payment beforehand, as its account's approver. With 0 seconds, it withdraws that. */
    @Variant(43)
    @SentBy(Role.CLIENT)
    record ApprovePayment(int spender, Transfer transfer, int seconds) implements Operation {}

    /** Leaves a payment for anyone to settle, together with others. If it names other legs, it settles only with those. */
    @Variant(44)
    @SentBy(Role.CLIENT)
    record Queue(Transfer transfer, int seconds, List<Transfer> others) implements Operation {
        /** Checks the duration and the number of legs. */
        public Queue {
            others = List.copyOf(others);
            require(others.size() < SettleNet.MAX_PAYMENTS, "a deal has at most 512 legs");
            require(seconds >= 1 && seconds <= 604_800, "a payment is queued for 1 second to 7 days");
        }
    }

    /** Cancels the payment that was queued at a position. */
    @Variant(45)
    @SentBy(Role.CLIENT)
    record Unqueue(long position) implements Operation {}

    /** Makes queued payments all at once, if each payer's net sum is covered. */
    @Variant(46)
    @SentBy(Role.CLIENT)
    record SettleNet(List<QueuedPayment> payments) implements Operation {
        /** The most payments in one set. */
        public static final int MAX_PAYMENTS = 512;

        /** The most that one set may pay to one account. */
        public static final BigInteger MAX_CREDIT = BigInteger.valueOf(Long.MAX_VALUE);

        /** Checks the number of payments. */
        public SettleNet {
            payments = List.copyOf(payments);
            require(!payments.isEmpty() && payments.size() <= MAX_PAYMENTS, "a set holds from 1 to 512 payments");
        }
    }

    /** Voids every unused sequence below its own, which must be a multiple of 2^17. */
    @Variant(47)
    @SentBy(Role.CLIENT)
    record Fence() implements Operation {}

    /** A node answers the roll call, with a key that its cosigner has signed. */
    @Variant(48)
    @SentBy(Role.NODE)
    record CosignedAnswer(
            long epoch, VotingKey key, @Fixed(48) Bytes possession, int newestVersion, Endorsement endorsement)
            implements Operation {}

    /** A cosigner's key, and its signature on a voting key. */
    record Endorsement(@Fixed(32) Bytes cosigner, @Fixed(64) Bytes signature, Optional<Introduction> introduction) {}

    /** A sitting voting key's word for a cosigner that the ledger does not know yet. */
    record Introduction(VotingKey key, @Fixed(48) Bytes proof) {}

    /** Says which cosigner must endorse the roll-call answers of the member's node with this key. */
    @Variant(49)
    @SentBy(Role.OPERATOR)
    record NameCosigner(@Fixed(32) Bytes nodeKey, @Fixed(32) Bytes cosigner) implements Operation {}

    /** An operator replaces the accounts of an indirect participant that its member sponsors. */
    @Variant(50)
    @SentBy(Role.OPERATOR)
    record SetParticipantAccounts(String bic, List<Long> accounts) implements Operation {}

    /** Signs the sender's bank, or the indirect participant with that BIC, off or on. */
    @Variant(51)
    @SentBy({Role.CLIENT, Role.OPERATOR})
    record SetSignedOff(Optional<String> participant, boolean signedOff) implements Operation {}

    /** A payment, with the position at which it was queued. */
    record QueuedPayment(long position, Transfer transfer) {}
}
