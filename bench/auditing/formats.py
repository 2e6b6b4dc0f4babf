"""The bytes of docs/formats.md, written from that page alone. A type is a string, or a nest of the tuples below."""

from collections import namedtuple

from blake3 import blake3

Struct = namedtuple("Struct", "make types")
Choice = namedtuple("Choice", "variants")
List = namedtuple("List", "item")
Option = namedtuple("Option", "item")
# A value together with its bytes, for what is hashed or signed.
Raw = namedtuple("Raw", "item")
WithBytes = namedtuple("WithBytes", "value raw")
WIDTHS = {"u8": 1, "bool": 1, "u32": 4, "u64": 8}


def struct(kind, /, **fields):
    make = namedtuple(kind, fields)
    make.kind = kind
    return Struct(make, tuple(fields.values()))


def decode_at(shape, data, at):
    """Returns the value at this offset, and the offset after it. A number as a type stands for so many bytes."""
    form = type(shape)
    if form is int:
        return data[at : at + shape], at + shape
    if shape == "bytes":
        length, at = decode_at("u32", data, at)
        return decode_at(length, data, at)
    if form is str:
        return int.from_bytes(data[at : at + WIDTHS[shape]], "little"), at + WIDTHS[shape]
    if form is Choice:
        return decode_at(shape.variants[data[at]], data, at + 1)
    if form is Option:
        return decode_at(shape.item, data, at + 1) if data[at] else (None, at + 1)
    if form is Raw:
        value, end = decode_at(shape.item, data, at)
        return WithBytes(value, data[at:end]), end
    if form is List:
        count, at = decode_at("u32", data, at)
    values = []
    for item in [shape.item] * count if form is List else shape.types:
        value, at = decode_at(item, data, at)
        values.append(value)
    return values if form is List else shape.make(*values), at


def decode(shape, data):
    value, end = decode_at(shape, data, 0)
    if end != len(data):
        raise ValueError(f"{len(data)} bytes, where the format has {end}")
    return value


def encode(shape, value):
    """A choice is given as its variant's name followed by the fields."""
    form = type(shape)
    if form is int:
        return value
    if shape == "bytes":
        return encode("u32", len(value)) + value
    if form is str:
        return int(value).to_bytes(WIDTHS[shape], "little")
    if form is Choice:
        number = [variant.make.kind for variant in shape.variants].index(value[0])
        return bytes([number]) + encode(shape.variants[number], value[1:])
    if form is Option:
        return b"\0" if value is None else b"\1" + encode(shape.item, value)
    if form is List:
        return encode("u32", len(value)) + b"".join(encode(shape.item, item) for item in value)
    return b"".join(encode(*pair) for pair in zip(shape.types, value, strict=True))


def digest(name, data):
    return blake3(data, key=f"epochal {name}".encode().ljust(32, b"\0")).digest()


def frame(network, purpose, message):
    namespace = f"epochal/{purpose}/".encode() + network
    return bytes([len(namespace)]) + namespace + message


CLIENT, OPERATOR, GOVERNOR, NODE, RECOVERY = range(5)
REFUSALS = """insufficient_funds unknown_account not_owner currency_mismatch overflow unknown_client unknown_member
unknown_observer key_in_use stake_too_small not_seated evicted nothing_to_withdraw not_absent already_approved too_many
unknown_governor stake_above_ceiling quota_exceeded version_too_old late unknown_currency not_issuer no_issuer
decimals_fixed unknown_hold not_payee hold_resolved hold_expired terms_differ debits_frozen credits_frozen
account_closed not_empty unknown_payment not_due disputed no_key_change invalid_rules weak_key key_not_proved
out_of_bounds not_accused bond_frozen invalid_listing unknown_credential role_reserved bic_in_use wrong_recipients
not_proved too_old return_too_large""".split()

TRANSFER = struct("Transfer", payer="u64", payee="u64", amount="u64", reference=16)
COUNTER = Option(struct("Counter", payer="u64", payee="u64", amount="u64"))
EXCHANGE = Option(struct("Exchange", payee="u64", amount="u64", counter=COUNTER.item))
FREEZE = struct("Freeze", debits="bool", credits="bool")
HOLD = struct("Terms", id="u64", transfer=TRANSFER, counter=COUNTER, expires="u64")
MOTION = Choice([
    struct("Admit", name="bytes", operator_key=32, operator_proof=64, node_key=32, node_proof=64,
           address="bytes", ceiling=Option("u64")),
    *(struct(name) for name in "Remove EarlyClose ReplaceGovernor SetCeiling SetQuota AllowVersion".split()),
    struct("SetCurrency", currency=4, decimals="u8", issuer=Option("u32")),
    struct("FreezeMember", member="u32", freeze=FREEZE),
    struct("SetRules", epoch=Option("u64"), trusting=Option("u64"), unbonding=Option("u64")),
    struct("UpholdKeyChange", member="u32", replaces="u8", key=32),
    *(struct(name) for name in "AddArchive DropArchive WaiveHistory CancelJoin Evict Acquit".split()),
    struct("WaiveCheckpoints"),
])  # fmt: skip
# The fields of what moves no money are left undecoded.
OPERATION = Choice([
    struct("Void"),
    struct("Transfers", all_or_nothing="bool", transfers=List(TRANSFER)),
    struct("OpenAccount", currency=4),
    struct("RegisterClient", key=32),
    struct("RotateClient"),
    struct("RevokeClient"),
    struct("SetStake", stake="u64", account="u64"),
    struct("Leave"),
    struct("Withdraw", account="u64"),
    *(struct(name) for name in "SetAddress RotateOperatorKey RotateNodeKey AddObserver RemoveObserver".split()),
    struct("Approve", motion=MOTION),
    *(struct(name) for name in "Answer Close HoldHistory".split()),
    struct("Accuse", key=128),
    struct("Issue", account="u64", amount="u64", reference=16),
    struct("Redeem", account="u64", amount="u64", reference=16),
    struct("Hold", transfer=TRANSFER, counter=COUNTER, seconds="u32"),
    struct("Accept", hold="u64", exchange=EXCHANGE),
    struct("Reject", hold="u64"),
    struct("Return", transfer=TRANSFER, position="u64", nth="u32"),
    struct("CloseAccount", account="u64"),
    struct("FreezeAccount", account="u64", freeze=FREEZE),
    struct("VouchArchives"),
    struct("SetRecoveryKey", key=32, proof=64),
    struct("RecoverOperatorKey", key=32, proof=64),
    struct("CancelKeyChange"),
    struct("RequestRekey"),
    *map(struct, ["SetEndpoints", "SetSettlementAccounts", "SetEncryptionKey", "SetCredential"]),
    *map(struct, ["RevokeCredential", "Detailed", "Message"]),
    struct("ProvePayment", nth="u32", entry="bytes"),
])  # fmt: skip
REQUEST = struct("Signed", key=32, role="u8", number="u32", sequence="u64", operation=OPERATION)
OUTCOME = Choice([
    struct("Done"),
    struct("Created", number="u64"),
    struct("Approvals", approvals="u32"),
    struct("Refused", refusal="u8"),
    struct("BatchRefused", nth="u32", refusal="u8"),
    struct("PartlyRefused", refusals=List(struct("Culprit", nth="u32", refusal="u8"))),
    struct("Moved", amount="u64"),
    struct("Held", hold="u64", expires="u64"),
    struct("Resolved", hold=HOLD),
    struct("Scheduled", due="u64"),
    struct("Pinned"),
])  # fmt: skip
SEAT = struct("Seat", member="u32", stake="u64", voting_key=128, node_key=32, address="bytes")
CONTENT = Choice([
    struct("Request", request="bytes", outcome=OUTCOME),
    struct("RollCall"),
    struct("Close", seats=List(SEAT), version="u32"),
    struct("Expired", hold=HOLD),
    struct("DayEnd", cutoff="u64"),
    struct("DisasterRecovery"),
])  # fmt: skip
ENTRY = Raw(struct("Entry", position="u64", epoch="u64", time="u64", content=CONTENT))
HEAD = struct("Head", epoch="u64", position="u64", time="u64", log_root=32, state_root=32, effects=32)
QUORUM = struct("Quorum", signers="bytes", signature=48)
CHECKPOINT = struct("Checkpoint", network=32, head=HEAD, seats=List(SEAT), version="u32", trust="u64", previous=32)
CERTIFIED = struct("Certified", checkpoint=Raw(CHECKPOINT), quorum=QUORUM)
COMMITS = Option(struct("Commits", block=40, head=HEAD))
VOTE = struct("Vote", epoch="u64", view="u64", block=40, last="bool", commits=COMMITS)
COMMIT_PROOF = Choice([struct("Commit", vote=Raw(VOTE), quorum=QUORUM), struct("Closed", head=HEAD)])
RANGE = struct("Range", before=List(32), after=List(32))
RECEIPT = struct("Receipt", entry=ENTRY, proof=RANGE, commit=COMMIT_PROOF)
PAGE = struct("Page", entries=List(ENTRY), proof=RANGE, commit=COMMIT_PROOF)
BALANCE_PROOF = struct("Balance", leaf=512, path=List(32), commit=COMMIT_PROOF)
ACCOUNT = struct("Account", balance="u64", owner="u32", currency=4, held="u64", postings=7, flags="u8")


def read_request(raw):
    """Returns the request, and its deadline if it is a client's and has one. A nonce may follow that."""
    request, end = decode_at(REQUEST, raw, 0)
    rest = raw[end:-64][:8]
    return request, int.from_bytes(rest, "little") if request.role == CLIENT and rest else None


def head_of(commit):
    return commit.head if commit.kind == "Closed" else commit.vote.value.commits.head
