"""What a request can ask for. `docs/reference/ledger.md` says what each does."""

import enum
import os
import re
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Annotated, get_args

from .business_days import SetCutoff
from .codec import REST, U8, U32, U64, Codec, Hash, Key, Reader, encode, fixed, read, require

MAX_TRANSFERS = 1024
MAX_HOLD_SECONDS = 7 * 24 * 60 * 60
UNTIL_DEADLINE = 0
"""The `seconds` of a hold that lasts until its request's deadline. It takes protocol version 4."""
MAX_DECIMALS = 18
MAX_DETAILS_BYTES = 4096
MAX_NETTED = 512

Possession = Annotated[bytes, fixed(64)]
"""A key's proof of possession, which `epochal keygen` prints after the key and a full stop."""


def _currency(code: str) -> str:
    require(re.fullmatch("[A-Z0-9]{3,4}", code), f"{code!r} is not a currency, such as EUR")
    return code


Currency = Annotated[
    str,
    fixed(4).mapped(
        lambda code: _currency(code).encode().ljust(4, b"\0"),
        lambda data: _currency(data.decode("latin-1").removesuffix("\0")),
    ),
]


def _check_address(address: str) -> None:
    match = len(address) <= 96 and re.fullmatch("[!-~]+:([0-9]+)", address)
    require(match and int(match[1]) <= 65535, "an address is host:port, in at most 96 bytes")


Reference = Annotated[bytes, fixed(16)]


def _random_reference() -> bytes:
    return os.urandom(16)


@dataclass(frozen=True)
class Transfer:
    payer: U64
    payee: U64
    amount: U64
    """In minor units."""
    reference: Reference = field(default_factory=_random_reference)
    """Your own name for it, such as a UUID's bytes."""


@dataclass(frozen=True)
class CounterTransfer:
    """What the payee of a hold pays by accepting it. Both legs settle, or neither does."""

    payer: U64
    payee: U64
    amount: U64


@dataclass(frozen=True)
class PaymentId:
    """Where the log has a payment: its entry, and its index in that entry's batch."""

    position: U64
    index: U32 = 0

    def __str__(self) -> str:
        """As statements show it, and as `epochal return` takes it."""
        return f"P{self.position}-{self.index}"


@dataclass(frozen=True)
class Freeze:
    """Which payments are stopped. The default stops none."""

    debits: bool = False
    credits: bool = False


@dataclass(frozen=True)
class VotingKey:
    bls: Annotated[bytes, fixed(96)]
    ed25519: Key


@dataclass(frozen=True)
class Void:
    """Uses up a sequence and does nothing else."""


@dataclass(frozen=True)
class Transfers:
    all_or_nothing: bool
    transfers: tuple[Transfer, ...]

    def __post_init__(self) -> None:
        require(1 <= len(self.transfers) <= MAX_TRANSFERS, "a request holds from 1 to 1024 transfers")

    @classmethod
    def of(cls, transfers: Iterable[Transfer], *, all_or_nothing: bool = False) -> "Transfers":
        return cls(all_or_nothing, tuple(transfers))


@dataclass(frozen=True)
class OpenAccount:
    currency: Currency


@dataclass(frozen=True)
class RegisterClient:
    key: Key


@dataclass(frozen=True)
class RotateClient:
    client: U32
    key: Key


@dataclass(frozen=True)
class RevokeClient:
    client: U32


@dataclass(frozen=True)
class SetStake:
    stake: U64
    account: U64


@dataclass(frozen=True)
class Leave:
    pass


@dataclass(frozen=True)
class Withdraw:
    account: U64


@dataclass(frozen=True)
class SetAddress:
    address: str

    def __post_init__(self) -> None:
        _check_address(self.address)


@dataclass(frozen=True)
class RotateOperatorKey:
    key: Key
    proof: Possession


@dataclass(frozen=True)
class RotateNodeKey:
    key: Key
    proof: Possession


@dataclass(frozen=True)
class AddObserver:
    key: Key
    proof: Possession


@dataclass(frozen=True)
class RemoveObserver:
    key: Key


@dataclass(frozen=True)
class Admit:
    name: str
    operator_key: Key
    operator_proof: Possession
    node_key: Key
    node_proof: Possession
    address: str
    ceiling: U64 | None = None
    """The most stake that it may ask for. By default, the smallest stake in genesis."""

    def __post_init__(self) -> None:
        is_printable = re.fullmatch("[^\x00-\x1f\x7f-\x9f]+", self.name)
        require(is_printable and len(self.name.encode()) <= 64, "a name is 1 to 64 printable bytes")
        _check_address(self.address)


@dataclass(frozen=True)
class Remove:
    member: U32


@dataclass(frozen=True)
class EarlyClose:
    call: U64


@dataclass(frozen=True)
class ReplaceGovernor:
    governor: U32
    key: Key
    proof: Possession


@dataclass(frozen=True)
class SetCeiling:
    """Sets the most stake that a member may ask for. This also readmits one that was removed."""

    member: U32
    ceiling: U64


@dataclass(frozen=True)
class Quota:
    """How much one member may add to the state."""

    clients: U64
    accounts: U64
    windows: U64
    holds: U64


@dataclass(frozen=True)
class SetQuota:
    member: U32
    quota: Quota


@dataclass(frozen=True)
class AllowVersion:
    """Consents to protocol versions up to this one."""

    version: U32


@dataclass(frozen=True)
class SetCurrency:
    """Registers a currency, or changes its issuer. Its decimals never change."""

    currency: Currency
    decimals: U8
    issuer: U32 | None = None

    def __post_init__(self) -> None:
        require(self.decimals <= MAX_DECIMALS, "a currency has at most 18 decimals")


@dataclass(frozen=True)
class FreezeMember:
    """Sets which payments of all a member's accounts are stopped."""

    member: U32
    freeze: Freeze


@dataclass(frozen=True)
class SetRules:
    """Changes the network's rules from the next ordinary close. One that is None stays as it is."""

    epoch_seconds: U64 | None = None
    trusting_seconds: U64 | None = None
    unbonding_seconds: U64 | None = None
    min_stake: U64 | None = None
    quota: Quota | None = None


class KeyRole(enum.StrEnum):
    """One of a member's two offline keys."""

    OPERATOR = enum.auto()
    RECOVERY = enum.auto()


@dataclass(frozen=True)
class UpholdKeyChange:
    """Lets a member's pending change of key go ahead, though its other key disputes it."""

    member: U32
    replaces: KeyRole
    key: Key


@dataclass(frozen=True)
class AddArchive:
    """Names a public archive on which the network relies."""

    location: str


@dataclass(frozen=True)
class DropArchive:
    """Stops relying on a public archive."""

    location: str


@dataclass(frozen=True)
class WaiveHistory:
    """Accepts that a range of the log is lost."""

    first: U64
    last: U64


@dataclass(frozen=True)
class CancelJoin:
    """Cancels a member's request to join or to raise its stake."""

    member: U32


@dataclass(frozen=True)
class Evict:
    """Evicts a member that is accused on evidence against a retired key."""

    member: U32


@dataclass(frozen=True)
class Acquit:
    """Frees the deposit of a member that is accused on evidence against a retired key."""

    member: U32


@dataclass(frozen=True)
class WaiveCheckpoints:
    """Accepts that the checkpoints before a position are lost."""

    before: U64


@dataclass(frozen=True)
class SetBic:
    """Gives a member its BIC in the directory, or takes it away."""

    member: U32
    bic: str | None


@dataclass(frozen=True)
class Overseer:
    """The authority to which all payments' details are sealed, besides the two banks."""

    name: str
    credentials: tuple[Key, ...]
    encryption_key: Key


@dataclass(frozen=True)
class SetOverseer:
    """Names the overseer, replaces its keys, or ends its oversight."""

    overseer: Overseer | None


@dataclass(frozen=True)
class SetSpareStake:
    """Sets how much new stake may miss a roll call and hold up no other change."""

    stake: U64


@dataclass(frozen=True)
class SetTerm:
    """Sets how long a leader stays while nobody objects."""

    seconds: U32


@dataclass(frozen=True)
class SetTimeLimit:
    """Sets the longest that a hold between two banks lasts."""

    seconds: U32 | None


@dataclass(frozen=True)
class SetLargestAmount:
    """Sets the most that one payment between two banks may be for, in minor units."""

    currency: Currency
    amount: U64 | None
    holds_only: bool = False


@dataclass(frozen=True)
class AddParticipant:
    """Lets a member list accounts under the BIC of an indirect participant."""

    sponsor: U32
    bic: str
    name: str


@dataclass(frozen=True)
class DropParticipant:
    bic: str


@dataclass(frozen=True)
class AdmitWithoutNode:
    name: str
    operator_key: Key
    operator_proof: Possession


@dataclass(frozen=True)
class Approve:
    motion: (
        Admit
        | Remove
        | EarlyClose
        | ReplaceGovernor
        | SetCeiling
        | SetQuota
        | AllowVersion
        | SetCurrency
        | FreezeMember
        | SetRules
        | UpholdKeyChange
        | AddArchive
        | DropArchive
        | WaiveHistory
        | CancelJoin
        | Evict
        | Acquit
        | WaiveCheckpoints
        | SetBic
        | SetOverseer
        | SetSpareStake
        | SetTerm
        | SetCutoff
        | SetTimeLimit
        | SetLargestAmount
        | AddParticipant
        | DropParticipant
        | AdmitWithoutNode
    )


@dataclass(frozen=True)
class Answer:
    epoch: U64
    key: VotingKey
    possession: Annotated[bytes, fixed(48)]
    newest_version: U32


@dataclass(frozen=True)
class Close:
    epoch: U64


@dataclass(frozen=True)
class HoldHistory:
    epoch: U64
    through: U64
    revision: U64


@dataclass(frozen=True)
class Accuse:
    evidence: Annotated[bytes, REST]


@dataclass(frozen=True)
class Issue:
    """Creates money. The sender must be the issuer of the account's currency."""

    payee: U64
    amount: U64
    reference: Reference = field(default_factory=_random_reference)


@dataclass(frozen=True)
class Redeem:
    """Destroys money of the sender's own."""

    payer: U64
    amount: U64
    reference: Reference = field(default_factory=_random_reference)


@dataclass(frozen=True)
class Hold:
    """Sets money aside until the payee accepts or rejects it, or `seconds` have passed.

    They count from its entry's time, which a halt can put off. To keep a time limit, give `UNTIL_DEADLINE`,
    and sign with that limit as the deadline.
    """

    transfer: Transfer
    counter: CounterTransfer | None = None
    seconds: U32 = 60

    def __post_init__(self) -> None:
        require(self.transfer.amount != 0, "a hold is for more than 0")
        require(0 <= self.seconds <= MAX_HOLD_SECONDS, "a hold lasts from 1 second to 7 days")


@dataclass(frozen=True)
class Exchange:
    """Both legs of a hold with a counter-transfer: the account and amount that it must pay, and the price.

    Take them from your own record of the deal. Copied from the hold, they are whatever its payer chose.
    """

    payee: U64
    amount: U64
    counter: CounterTransfer


@dataclass(frozen=True)
class Accept:
    """Settles a hold. One with a counter-transfer is refused unless `exchange` states both its legs."""

    hold: U64
    exchange: Exchange | None = None


@dataclass(frozen=True)
class Reject:
    """Gives a hold back to its payer."""

    hold: U64


@dataclass(frozen=True)
class Return:
    """A transfer that names the earlier payment that it returns. See `Client.payment_proof`."""

    transfer: Transfer
    original: PaymentId


@dataclass(frozen=True)
class CloseAccount:
    """Closes an empty account, for good."""

    account: U64


@dataclass(frozen=True)
class FreezeAccount:
    """Sets which payments of an account are stopped. Its bank's operator sends it."""

    account: U64
    freeze: Freeze


@dataclass(frozen=True)
class VouchArchives:
    epoch: U64
    revision: U64


@dataclass(frozen=True)
class SetRecoveryKey:
    """Names the member's recovery key. To replace one, send this before the recovery delay and after it."""

    key: Key
    proof: Possession


@dataclass(frozen=True)
class RecoverOperatorKey:
    """Replaces the operator key. The recovery key sends it before the recovery delay and after it."""

    key: Key
    proof: Possession


@dataclass(frozen=True)
class CancelKeyChange:
    """Withdraws the sender's pending request to replace the member's other key."""


@dataclass(frozen=True)
class RequestRekey:
    epoch: U64


@dataclass(frozen=True)
class ApiCertificate:
    der: bytes


@dataclass(frozen=True)
class ApiEndpoint:
    """Where clients reach a member's node, and the only certificates to accept there."""

    url: str
    certificates: tuple[ApiCertificate, ...] = ()


@dataclass(frozen=True)
class SetEndpoints:
    """Replaces the member's API endpoints in the directory."""

    endpoints: tuple[ApiEndpoint, ...]


@dataclass(frozen=True)
class SetSettlementAccounts:
    """Replaces the accounts at which the member takes payments that are addressed to its BIC."""

    accounts: tuple[U64, ...]


@dataclass(frozen=True)
class SetEncryptionKey:
    """Names the key to which details for the member are sealed."""

    key: Key


@dataclass(frozen=True)
class PayRole:
    """The role of a client service's credential."""

    client: U32


@dataclass(frozen=True)
class MemberRole:
    """The role of a bank's own credential."""


@dataclass(frozen=True)
class OverseerRole:
    """The role of the overseer's credential, which no member can give."""


@dataclass(frozen=True)
class ListedCredential:
    """The public half of a credential, as the ledger lists it."""

    key: Key
    role: PayRole | MemberRole | OverseerRole
    expires: U64 | None = None


@dataclass(frozen=True)
class SetCredential:
    """Lists a credential of the member's, in place of any of its credentials with the same key."""

    credential: ListedCredential


@dataclass(frozen=True)
class RevokeCredential:
    key: Key


@dataclass(frozen=True)
class Recipient:
    """One party's way to the key of sealed details."""

    key: Key
    encapsulated: Key
    wrapped: Annotated[bytes, fixed(48)]


@dataclass(frozen=True)
class Sealed:
    """Details that only the two banks and the overseer can read. `seal` makes them."""

    recipients: tuple[Recipient, ...]
    commitment: Hash
    ciphertext: bytes

    def __post_init__(self) -> None:
        require(1 <= len(self.recipients) <= 3, "details have 1 to 3 recipients")
        require(16 <= len(self.ciphertext) <= MAX_DETAILS_BYTES + 16, "details take up to 4,096 bytes")


@dataclass(frozen=True)
class Details:
    reason: str | None = None
    """A code that all can read, such as ISO 20022's AC04."""
    sealed: Sealed | None = None

    def __post_init__(self) -> None:
        is_code = self.reason is None or re.fullmatch("[A-Z0-9]{1,4}", self.reason)
        require(is_code, "a reason code is 1 to 4 capitals or digits")


@dataclass(frozen=True)
class Message:
    """Moves no money, and appears in the feeds of both accounts' owners. It is there to carry details."""

    payer: U64
    payee: U64
    reference: Reference = field(default_factory=_random_reference)


def _read_bare(reader: Reader) -> object:
    """Refuses details within details before it reads them, since a deep nest would overflow the stack."""
    require(reader.peek(1) != bytes([get_args(Operation).index(Detailed)]), "details cannot have details")
    return read(Operation, reader)


_BARE = Codec(lambda operation: encode(operation, Operation), _read_bare)


@dataclass(frozen=True)
class Detailed:
    """Another operation, with a reason code or sealed details. A `Request` gives the two apart."""

    details: Details
    operation: Annotated["Operation", _BARE]

    def __post_init__(self) -> None:
        is_lone = isinstance(self.operation, Transfers) and len(self.operation.transfers) == 1
        is_between_two = isinstance(self.operation, Hold | Accept | Reject | Return | Message | Queue)
        require(is_lone or is_between_two, "details go with one payment or message")


def bare(operation: "Operation") -> "Operation":
    """The operation without any details."""
    return operation.operation if isinstance(operation, Detailed) else operation


@dataclass(frozen=True)
class LogPath:
    """The hashes on either side of an entry in the log tree."""

    before: tuple[Hash, ...]
    after: tuple[Hash, ...]


@dataclass(frozen=True)
class ProvePayment:
    """Shows the ledger a payment, so that its payee can return it. `Client.payment_proof` makes one."""

    index: U32
    entry: bytes
    proof: LogPath


@dataclass(frozen=True)
class Caps:
    """The most that a client may pay from another's account, at a time and in a business day."""

    per_payment: U64
    per_day: U64


@dataclass(frozen=True)
class SetAllowance:
    """Lets another client of the same bank pay from an account. With no caps, it ends that."""

    account: U64
    client: U32
    caps: Caps | None


@dataclass(frozen=True)
class SetTreasury:
    """Names the client that may pay from any of the member's accounts into its own."""

    client: U32 | None


@dataclass(frozen=True)
class ApprovalRule:
    approver: U32
    above: U64


@dataclass(frozen=True)
class RequireApproval:
    """Makes an account's larger payments need a second client's approval. Its bank's operator sends it."""

    account: U64
    rule: ApprovalRule | None


@dataclass(frozen=True)
class ApprovePayment:
    """Approves one payment beforehand, as its account's approver. With 0 seconds, it withdraws that."""

    spender: U32
    transfer: Transfer
    seconds: U32


@dataclass(frozen=True)
class Queue:
    """Leaves a payment for anyone to settle, together with others. It reserves nothing."""

    transfer: Transfer
    seconds: U32
    others: tuple[Transfer, ...] = ()
    """If it is one leg of a deal, the other legs. It settles only with just those."""

    def __post_init__(self) -> None:
        require(1 <= self.seconds <= MAX_HOLD_SECONDS, "a payment is queued for 1 second to 7 days")
        require(len(self.others) < MAX_NETTED, "a deal has at most 512 legs")


@dataclass(frozen=True)
class Unqueue:
    """Cancels the payment that was queued at a position."""

    position: U64


@dataclass(frozen=True)
class QueuedPayment:
    position: U64
    transfer: Transfer


@dataclass(frozen=True)
class SettleNet:
    """Makes queued payments all at once, if each payer's net sum is covered."""

    payments: tuple[QueuedPayment, ...]

    def __post_init__(self) -> None:
        require(1 <= len(self.payments) <= MAX_NETTED, "a set holds from 1 to 512 payments")


@dataclass(frozen=True)
class Fence:
    """Voids every unused sequence below its own, which must be a multiple of 2^17."""


@dataclass(frozen=True)
class Introduction:
    """A sitting voting key's word for a cosigner that the ledger does not know yet."""

    key: VotingKey
    proof: Annotated[bytes, fixed(48)]


@dataclass(frozen=True)
class Endorsement:
    """A cosigner's key, and its signature on a voting key."""

    cosigner: Key
    signature: Annotated[bytes, fixed(64)]
    introduction: Introduction | None = None


@dataclass(frozen=True)
class CosignedAnswer(Answer):
    """An answer to the roll call whose key the node's cosigner has signed."""

    endorsement: Endorsement


@dataclass(frozen=True)
class NameCosigner:
    """Says which cosigner must endorse the roll-call answers of the member's node with this key."""

    node_key: Key
    cosigner: Key


@dataclass(frozen=True)
class SetParticipantAccounts:
    """Replaces the accounts of an indirect participant that the member sponsors."""

    bic: str
    accounts: tuple[U64, ...]


@dataclass(frozen=True)
class SetSignedOff:
    """Signs the sender's bank, or the indirect participant with that BIC, off or on."""

    participant: str | None
    signed_off: bool


_Listing = SetEndpoints | SetSettlementAccounts | SetEncryptionKey | SetCredential | RevokeCredential
_Banking = Detailed | Message | ProvePayment
_Netting = Queue | Unqueue | SettleNet
_Settlement = Issue | Redeem | Hold | Accept | Reject | Return | CloseAccount
_Administration = (
    RegisterClient
    | RotateClient
    | RevokeClient
    | SetStake
    | Leave
    | Withdraw
    | SetAddress
    | RotateOperatorKey
    | RotateNodeKey
    | AddObserver
    | RemoveObserver
)
_Handover = Answer | Close | HoldHistory | Accuse
# The order gives the variants their numbers.
Operation = (
    Void
    | Transfers
    | OpenAccount
    | _Administration
    | Approve
    | _Handover
    | _Settlement
    | FreezeAccount
    | VouchArchives
    | SetRecoveryKey
    | RecoverOperatorKey
    | CancelKeyChange
    | RequestRekey
    | _Listing
    | _Banking
    | SetAllowance
    | SetTreasury
    | RequireApproval
    | ApprovePayment
    | _Netting
    | Fence
    | CosignedAnswer
    | NameCosigner
    | SetParticipantAccounts
    | SetSignedOff
)
