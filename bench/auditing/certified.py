"""The promises again, for a record that has the bytes: every certificate is verified, and the whole log is replayed."""

from base64 import b64decode
from collections import Counter, defaultdict, namedtuple
from functools import cache
from itertools import islice

from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey
from py_arkworks_bls12381 import GT, G1Point, G2Point

from . import formats
from .formats import CLIENT, NODE, REFUSALS, decode, digest, frame, head_of, read_request
from .promises import ANSWER_US, RETRY_CODES, calm_us
from .rules import STAKE, Ledger, Refusal
from .traders import SUPPLY_ACCOUNTS

# `log` has the first copy of each entry, and `copies` every one, with the node that gave it.
Evidence = namedtuple("Evidence", "log copies commits checkpoints receipts balances calls signed forged transfers")
BLS_TAG = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"
# The run may end before the readers have fetched a checkpoint that is as new as this.
LAST_MOMENT_US = 2_000_000
ADDRESSES_OF_ACCOUNTS, ADDRESSES_OF_CURRENCIES = 1 << 40, 128


def gather(traders, record, zero):
    seen = Evidence([], [], set(), set(), [], [], [], traders.signed, traders.forged, record.transfers)
    for call in traders.calls:
        answer = call.answer or {}
        seen.calls.append(call._replace(sent=call.sent - zero, done=call.done - zero))
        seen.checkpoints.update(map(b64decode, answer.get("checkpoints", [])))
        if answer.get("page"):
            proved = decode(formats.PAGE, b64decode(answer["page"]))
            seen.copies.extend((call.validator, entry) for entry in proved.entries)
        elif answer.get("receipt"):
            proved = decode(formats.RECEIPT, b64decode(answer["receipt"]))
            seen.copies.append((call.validator, proved.entry))
            seen.receipts.append((b64decode(call.body["request"]), proved.entry.value, call.sent, call.done))
        elif answer.get("proof"):
            proved = decode(formats.BALANCE_PROOF, b64decode(answer["proof"]))
            seen.balances.append((call.body, proved))
        else:
            continue
        seen.commits.add((proved.commit.kind, proved.commit))
    by_position = {entry.value.position: entry for _, entry in reversed(seen.copies)}
    while entry := by_position.get(len(seen.log) + 1):
        seen.log.append(entry)
    return seen._replace(commits=[commit for _, commit in seen.commits])


def requests(seen):
    for entry, _ in seen.log:
        if entry.content.kind == "Request":
            yield entry, *cached_request(entry.content.request)


cached_request = cache(read_request)
bls_key = cache(G2Point.from_compressed_bytes)


def chain(seen):
    """One checkpoint for each epoch."""
    found = (decode(formats.CERTIFIED, raw).checkpoint for raw in sorted(seen.checkpoints))
    return {checkpoint.value.head.epoch: checkpoint for checkpoint in found}


def is_certified(checkpoint, purpose, message, quorum):
    """Whether over two thirds of the stake that this checkpoint seats has signed."""
    bits = int.from_bytes(quorum.signers, "little")
    signers = [seat for nth, seat in enumerate(checkpoint.seats) if bits >> nth & 1]
    if 3 * sum(seat.stake for seat in signers) <= 2 * sum(seat.stake for seat in checkpoint.seats):
        return False
    key = sum((bls_key(seat.voting_key[:96]) for seat in signers), G2Point.identity())
    hashed = G1Point.hash_to_curve(frame(checkpoint.network, purpose, message), BLS_TAG)
    return GT.pairing_check([G1Point.from_compressed_bytes(quorum.signature), hashed], [-G2Point(), key])


def each_committee_is_named_by_the_one_before(_, seen):
    known = chain(seen)
    for (checkpoint, raw), quorum in (decode(formats.CERTIFIED, raw) for raw in seen.checkpoints):
        epoch, position = checkpoint.head.epoch, checkpoint.head.position
        if raw != known[epoch].raw:
            yield f"epoch {epoch} has two checkpoints"
        if epoch:
            parent, message = known[epoch - 1], formats.encode("u64", epoch) + digest("checkpoint", raw)
            if checkpoint.previous != digest("checkpoint", parent.raw):
                yield f"the checkpoint of epoch {epoch} has another parent"
            if not is_certified(parent.value, "checkpoint", message, quorum):
                yield f"the checkpoint of epoch {epoch} is not certified"
            if position <= len(seen.log) and seen.log[position - 1].value.content[:1] != (checkpoint.seats,):
                yield f"the checkpoint of epoch {epoch} differs from its close"


def every_answer_is_certified_by_its_committee(_, seen):
    known, end = chain(seen), seen.log[-1].value.time
    for commit in seen.commits:
        head = head_of(commit)
        if head.epoch - (commit.kind == "Commit") not in known:
            if head.time < end - LAST_MOMENT_US:
                yield f"no node gave the checkpoint that {head} needs"
        elif commit.kind == "Closed":
            if head != known[head.epoch].value.head:
                yield f"{head} is not that of its checkpoint"
        else:
            began, raw = known[head.epoch - 1]
            is_signed = is_certified(began, "vote", commit.vote.raw + digest("checkpoint", raw), commit.quorum)
            if not is_signed or commit.vote.value.epoch != head.epoch:
                yield f"{head} is not certified"


def every_node_gives_the_same_log(_, seen):
    first = {}
    for validator, (entry, raw) in seen.copies:
        if first.setdefault(entry.position, raw) != raw:
            yield f"validator {validator} has a rival at position {entry.position}"
    for (before, _), (after, _) in zip(seen.log, seen.log[1:]):
        if after.time < before.time or after.epoch != before.epoch + (before.content.kind == "Close"):
            yield f"position {after.position} has the wrong time or epoch"


def every_certificate_is_of_that_log(_, seen):
    roots, states, peaks = defaultdict(set), defaultdict(set), []
    for head in [*map(head_of, seen.commits), *(checkpoint.value.head for checkpoint in chain(seen).values())]:
        roots[head.position].add(head.log_root)
        states[head.position].add(head.state_root)
    yield from (f"position {position} has two states" for position, rivals in states.items() if len(rivals) > 1)
    for position, (_, raw) in enumerate(seen.log, 1):
        peak, size = digest("entry", raw), position
        while size % 2 == 0:
            peak, size = digest("log node", peaks.pop() + peak), size // 2
        peaks.append(peak)
        if position in roots:
            for left in reversed(peaks[:-1]):
                peak = digest("log node", left + peak)
            if roots[position] != {peak}:
                yield f"another log was certified at position {position}"


def the_log_has_what_the_sdk_called_saved(_, seen):
    for t in (t for t in seen.transfers if t.position and t.position <= len(seen.log)):
        entry = seen.log[t.position - 1].value
        request = entry.content.kind == "Request" and cached_request(entry.content.request)[0]
        expected = CLIENT, t.client, t.sequence, t.epoch
        if not request or (*request[1:4], entry.epoch) != expected:
            yield t
        elif [leg[:3] for leg in request.operation.transfers] != [(t.payer, t.payee, t.amount)]:
            yield t


def each_sequence_gets_one_entry_and_its_receipt(_, seen):
    used = Counter(request[1:4] for _, request, _ in requests(seen) if request.role != NODE)
    yield from (f"{name} has {count} entries" for name, count in used.items() if count > 1)
    answers = defaultdict(set)
    for sent, entry, *_ in seen.receipts:
        answers[cached_request(sent)[0][1:4]].add((entry.position, entry.content.request))
    for rivals in seen.signed:
        name = cached_request(rivals[0])[0][1:4]
        if len(answers[name]) != 1 or min(answers[name])[1] not in rivals:
            yield f"{name} got receipts for positions {[position for position, _ in answers[name]]}"
        elif min(answers[name])[0] > len(seen.log):
            yield f"no node served the log as far as the receipt of {name}"


def only_signed_requests_get_entries(_, seen):
    network = chain(seen)[0].value.network
    for entry, request, _ in requests(seen):
        raw = entry.content.request
        try:
            VerifyKey(request.key).verify(frame(network, "request", raw[32:-64]), raw[-64:])
        except BadSignatureError:
            yield f"position {entry.position} is forged"


def no_honest_validator_is_convicted(schedule, seen):
    """Only liars, and those whose signing records were rolled back, are faulty. A founder's member has its number."""
    rolled_back = [whom.split() for _, action, whom, value in schedule.events if (action, value) == ("restore", "keys")]
    faulty = schedule.liars | {int(validator) for whom in rolled_back for validator in whom}
    members = {seat.voting_key: seat.member for checkpoint, _ in chain(seen).values() for seat in checkpoint.seats}
    for entry, request, _ in requests(seen):
        if request.operation.kind == "Accuse" and members.get(request.operation.key) not in faulty:
            yield f"position {entry.position} convicts member {members.get(request.operation.key)}"


def record_of(account, proved):
    """The record that a proof gives, or None if it does not lead to its state root."""
    is_supply = account >= SUPPLY_ACCOUNTS
    address = ADDRESSES_OF_CURRENCIES + account - SUPPLY_ACCOUNTS if is_supply else ADDRESSES_OF_ACCOUNTS + account
    node = digest("state leaf", proved.leaf)
    for level, sibling in enumerate(proved.path):
        node = digest("state node", sibling + node if address // 16 >> level & 1 else node + sibling)
    if len(proved.path) == 37 and node == head_of(proved.commit).state_root:
        return decode(formats.ACCOUNT, proved.leaf[address % 16 * 32 :][:32])


def reads_are_proved_and_recent(_, seen):
    for body, proved in seen.balances:
        if not record_of(body["account"], proved) or head_of(proved.commit).position < body["min_position"]:
            yield body


def wrong_record(ledger, number, found):
    if number >= SUPPLY_ACCOUNTS:
        return found.currency in ledger.issuers and found.balance != ledger.supply[found.currency]
    try:
        due = ledger.account(number)
    except Refusal:
        return found.currency != bytes(4)
    flags, currency = (
        due.debits + 2 * due.credits + 4 * due.closed,
        found.currency if due.currency is STAKE else due.currency,
    )
    return found != (due.balance, due.owner, currency, due.held, due.postings.to_bytes(7, "little"), flags)


def outcomes_and_records_follow_from_the_rules(schedule, seen):
    ledger, readings, time = Ledger(schedule), defaultdict(list), 0
    for body, proved in seen.balances:
        readings[head_of(proved.commit).position].append((body["account"], record_of(body["account"], proved)))
    for entry, _ in seen.log:
        content = entry.content
        if content.kind == "Expired":
            if ledger.holds.get(content.hold.id) != content.hold or entry.time < content.hold.expires:
                yield f"{entry} ends a hold that is not due"
            else:
                ledger.end_hold(content.hold, "expired", content.hold.transfer.payer)
        elif content.kind == "Request":
            if entry.time != time and any(hold.expires <= entry.time for hold in ledger.holds.values()):
                yield f"a hold has outlived its deadline at position {entry.position}"
            time, (request, deadline) = entry.time, cached_request(content.request)
            if (content.outcome.kind, *content.outcome) not in (due := ledger.execute(entry, request, deadline)):
                yield f"position {entry.position} says {content.outcome}, and not {due}, to {request[1:]}"
        for number, found in readings.get(entry.position, []):
            if found and wrong_record(ledger, number, found):
                yield f"account {number} is not {found} at position {entry.position}"


def every_call_is_answered_in_time(schedule, seen):
    """Time in a round of faults is left out, since the node may be paused."""
    for call in (call for call in seen.calls if call.answer or call.timed_out):
        if calm_us(schedule, 1e6 * call.sent, 1e6 * call.done) > ANSWER_US:
            yield f"validator {call.validator} took from {call.sent:.1f} s to {call.done:.1f} s over {call.method}"


def a_sound_request_is_never_turned_away(_, seen):
    """A node that is behind may not know a new sender yet."""
    for call in (call for call in seen.calls if call.method == "submit" and call.answer):
        problem = call.answer.get("problem")
        if problem and b64decode(call.body["request"]) not in seen.forged and problem["code"] != "UNKNOWN_SENDER":
            if problem["code"] not in RETRY_CODES or not problem.get("retry_after_ms"):
                yield f"validator {call.validator} said {problem}"


def planted(seen):
    """Pairs of a promise and a copy of the evidence that breaks it."""

    def rewritten(nth, **content):
        entry = seen.log[nth].value
        false = formats.WithBytes(entry._replace(content=entry.content._replace(**content)), b"false")
        return seen._replace(log=[*seen.log[:nth], false])

    def first(kind, outcome):
        entries = (entry for entry, request, _ in requests(seen) if request.operation.kind == kind)
        return [entry.position - 1 for entry in entries if entry.content.outcome.kind == outcome][:1]

    nth = first("Transfers", "Done")[0]
    entry, refused = seen.log[nth].value, decode(formats.OUTCOME, b"\3\0")
    raw = entry.content.request
    commit = min((commit for commit in seen.commits if commit.kind == "Commit"), key=head_of)
    genesis = min(seen.checkpoints, key=lambda raw: decode(formats.CERTIFIED, raw).checkpoint.value.head.epoch)
    body, proved = next(pair for pair in seen.balances if head_of(pair[1].commit).position)
    call = next(call for call in seen.calls if call.method == "submit")
    accusation = bytes(32) + formats.encode(formats.REQUEST, (b"", NODE, 0, 0, ("Accuse", bytes(128)))) + bytes(64)
    moved = [t._replace(position=t.position + 1) for t in seen.transfers if t.position]
    yield (
        each_committee_is_named_by_the_one_before,
        seen._replace(checkpoints={*seen.checkpoints, bytes(32) + genesis[32:]}),
    )
    for false in (
        commit._replace(quorum=commit.quorum._replace(signers=b"\1")),
        commit._replace(vote=commit.vote._replace(raw=b"")),
    ):
        yield every_answer_is_certified_by_its_committee, seen._replace(commits=[false])
    yield every_answer_is_certified_by_its_committee, seen._replace(checkpoints=set())
    yield every_node_gives_the_same_log, seen._replace(copies=[(0, seen.log[nth]), (1, rewritten(nth).log[nth])])
    yield every_certificate_is_of_that_log, seen._replace(log=rewritten(nth).log + seen.log[nth + 1 :])
    yield the_log_has_what_the_sdk_called_saved, seen._replace(transfers=moved)
    yield each_sequence_gets_one_entry_and_its_receipt, seen._replace(log=[*seen.log, seen.log[nth]])
    yield each_sequence_gets_one_entry_and_its_receipt, seen._replace(receipts=[])
    yield only_signed_requests_get_entries, rewritten(nth, request=raw[:-64] + bytes(64))
    yield no_honest_validator_is_convicted, rewritten(nth, request=accusation)
    yield reads_are_proved_and_recent, seen._replace(balances=[(body, proved._replace(leaf=bytes(range(256)) * 2))])
    yield reads_are_proved_and_recent, seen._replace(balances=[(body | {"min_position": 1 << 40}, proved)])
    for kind, outcome in ("Transfers", "Done"), ("Issue", "Done"), ("Hold", "Held"), ("Accept", "Resolved"):
        for position in first(kind, outcome):
            yield outcomes_and_records_follow_from_the_rules, rewritten(position, outcome=refused)
    yield every_call_is_answered_in_time, seen._replace(calls=[call._replace(done=call.sent + 99, timed_out=True)])
    turned_away = call._replace(answer={"problem": {"code": "WRONG_KEY"}})
    yield a_sound_request_is_never_turned_away, seen._replace(calls=[turned_away])


def outcome_counts(seen):
    counts = Counter(entry.content.kind for entry, _ in seen.log if entry.content.kind != "Request")
    for entry, request, _ in requests(seen):
        outcome = entry.content.outcome
        counts[REFUSALS[outcome.refusal] if outcome.kind == "Refused" else request.operation.kind] += 1
    return counts


def judge(schedule, traders, record, zero):
    """Returns what was broken, and counts of what was checked."""
    seen = gather(traders, record, zero)
    plants, broken = list(planted(seen)), list(traders.errors)
    if not traders.holds:
        broken.append("the traders placed no hold")
    for promise in dict(plants):
        broken += [f"{promise.__name__}: {breach}" for breach in islice(promise(schedule, seen), 3)]
    broken += [
        f"{promise.__name__} missed a planted error" for promise, false in plants if not any(promise(schedule, false))
    ]
    counts = Counter(
        entries=len(seen.log), certificates=len(seen.commits), trades=len(seen.signed), records=len(seen.balances)
    )
    counts += outcome_counts(seen)
    cached_request.cache_clear()
    return broken, counts
