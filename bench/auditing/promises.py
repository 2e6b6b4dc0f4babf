"""Each promise, as a generator of the ways in which a record breaks it."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from itertools import accumulate, islice

from .schedule import BALANCE, CLIENTS

# The limits of docs/promises.md: with no receipt at all, and for one transfer whatever it was told meanwhile.
STALL_US, WAIT_US = 10_000_000, 30_000_000
# Five seconds are promised. The rest is for the scheduling of this process.
ANSWER_US = 6_000_000
RETRY_CODES = {"BUSY", "NO_QUORUM", "CATCHING_UP", "NOT_YET", "HISTORY_MISSING"}


def highest_before(calls):
    """Returns a function from a time to the highest position that these calls had returned before it."""
    calls = sorted((call.done_us, call.position) for call in calls)
    highest = [0, *accumulate((position for _, position in calls), max)]
    return lambda at_us: highest[bisect_left(calls, (at_us, 0))]


def in_order(record):
    return sorted(record.transfers, key=lambda transfer: transfer.position)


def served(record, method):
    return [answer for answer in record.answers if answer.method == method and not answer.code]


def one_entry_at_each_position(schedule, record):
    log = in_order(record)
    if not schedule.transfers == len(log) == len({(t.client, t.sequence) for t in log}):
        yield f"{schedule.transfers} transfers were sent, and {len(log)} recorded"
    yield from (f"{a} and {b}" for a, b in zip(log, log[1:]) if a.position == b.position or a.epoch > b.epoch)


def nothing_goes_before_a_saved_transfer(_, record):
    saved = highest_before(record.transfers)
    yield from (t for t in record.transfers if t.position <= saved(t.due_us))


def every_node_gives_the_same_receipt(_, record):
    saved = {(f"client:{t.client}", t.sequence): t for t in record.transfers}
    for answer in (answer for answer in record.answers if answer.method == "get_receipt"):
        transfer = saved.get((answer.call["sender"], answer.call["sequence"]))
        if answer.code == "NOT_FOUND":
            if transfer and transfer.position <= answer.position:
                yield f"{answer} denies {transfer}"
        elif not answer.code:
            said = answer.epoch, answer.position, answer.body["outcome"].replace("done", "settled")
            if not transfer or said != (transfer.epoch, transfer.position, transfer.outcome):
                yield f"{answer} contradicts {transfer}"


def outcomes_and_balances_follow_from_the_order(_, record):
    changes = defaultdict(lambda: [(0, BALANCE)])
    for t in in_order(record):
        funds = changes[t.payer][-1][1]
        refusal = "not_owner" if t.payer % CLIENTS != t.client else funds < t.amount and "insufficient_funds"
        if t.outcome != (refusal or "settled"):
            yield f"{t} had {funds}"
        if t.outcome == "settled":
            changes[t.payer].append((t.position, funds - t.amount))
            changes[t.payee].append((t.position, changes[t.payee][-1][1] + t.amount))
    readings = [(read, read.account, read.balance) for read in record.reads]
    readings += [(a, a.call["account"], int(a.body.get("balance", 0))) for a in served(record, "get_balance")]
    for reading, account, balance in readings:
        history = changes[account]
        due = history[bisect_right(history, (reading.position, float("inf"))) - 1][1]
        if balance != due:
            yield f"{reading} should show {due}"


def one_checkpoint_for_each_epoch(_, record):
    digests = defaultdict(set)
    for answer in served(record, "get_status"):
        digests[answer.epoch].add(answer.body["checkpoint"])
    yield from (f"epoch {epoch} began with {rivals}" for epoch, rivals in digests.items() if len(rivals) > 1)


def reads_name_their_epoch(_, record):
    log = in_order(record)
    positions, epochs = [t.position for t in log], [0, *(t.epoch for t in log), float("inf")]
    for read in record.reads + served(record, "get_balance"):
        before = bisect_right(positions, read.position)
        if not epochs[before] <= read.epoch <= epochs[before + 1]:
            yield read


def reads_never_go_back(_, record):
    calls = defaultdict(list)
    for call in record.transfers + record.reads:
        calls[call.client].append(call)
    seen = {client: highest_before(own) for client, own in calls.items()}
    yield from (read for read in record.reads if read.position < seen[read.client](read.sent_us))
    yield from (a for a in served(record, "get_balance") if a.position < a.call["min_position"])


def a_restarted_node_catches_up_before_it_answers(_, record):
    saved = highest_before(record.transfers)
    for answer in served(record, "get_balance"):
        if answer.down_us and answer.position < saved(answer.down_us):
            yield f"{answer} is older than {saved(answer.down_us)}"


def a_refusal_says_when_to_retry(_, record):
    for answer in record.answers:
        if answer.code not in (None, "NOT_FOUND"):
            if answer.code not in RETRY_CODES or not answer.body["problem"].get("retry_after_ms"):
                yield answer


def calm_us(schedule, a, b):
    """The time from one moment to another, leaving out the rounds of faults."""
    return b - a - sum(max(0, min(b, 1000 * end) - max(a, 1000 * start)) for start, end in schedule.rounds)


def longest_silence_us(schedule, record):
    """The longest calm time from one receipt to the next."""
    times = sorted(t.done_us for t in record.transfers if t.done_us is not None)
    return max((calm_us(schedule, a, b) for a, b in zip([0, *times], times)), default=0)


def a_quorum_commits(schedule, record):
    if (silence := longest_silence_us(schedule, record)) >= STALL_US:
        yield f"no receipt for {silence / 1e6:.1f} s"


def no_transfer_is_passed_over(schedule, record):
    """The SDK takes a call that expires beside refusals for one that was told to retry. That excuses no wait here."""
    yield from (t for t in record.transfers if calm_us(schedule, t.due_us, t.done_us) > WAIT_US)


def every_probe_has_an_answer_of_its_own(schedule, record):
    yield from (call for call in record.timings if calm_us(schedule, call.sent_us, call.done_us) > ANSWER_US)


def every_change_of_committee_is_made(_, record):
    """Only honest members ask, each once, and all are up for the last closes."""
    yield from record.unmet_changes


def planted(record):
    """Each promise, with a copy of the record that breaks it."""
    log = in_order(record)
    first, middle, last = log[0], log[len(log) // 2], log[-1]
    read, balance = max(record.reads, key=lambda read: read.sent_us), served(record, "get_balance")[0]
    receipt, status = served(record, "get_receipt")[0], served(record, "get_status")[0]

    def plus(table, row, **changes):
        return record._replace(**{table: [*getattr(record, table), row._replace(**changes)]})

    delayed = [t._replace(done_us=t.done_us + 9 * WAIT_US * (t is last)) for t in log]
    return {
        one_entry_at_each_position: record._replace(transfers=[*log[:-1], last._replace(position=first.position)]),
        nothing_goes_before_a_saved_transfer: plus("transfers", first, due_us=middle.done_us + 1),
        every_node_gives_the_same_receipt: plus("answers", receipt, code="NOT_FOUND"),
        outcomes_and_balances_follow_from_the_order: plus("reads", read, balance=read.balance + 1),
        one_checkpoint_for_each_epoch: plus("answers", status, body={"checkpoint": "a rival"}),
        reads_name_their_epoch: plus("reads", read, position=0, epoch=first.epoch + 1),
        reads_never_go_back: plus("reads", read, position=0),
        a_restarted_node_catches_up_before_it_answers: plus("answers", balance, position=0, down_us=last.done_us),
        a_refusal_says_when_to_retry: plus("answers", balance, code="BUSY", body={"problem": {}}),
        a_quorum_commits: record._replace(transfers=delayed),
        no_transfer_is_passed_over: plus("transfers", first, done_us=first.due_us + 3 * WAIT_US),
        every_probe_has_an_answer_of_its_own: plus("timings", record.timings[0], sent_us=0, done_us=3 * WAIT_US),
        every_change_of_committee_is_made: record._replace(unmet_changes=[{"action": "leave"}]),
    }


def check(schedule, record):
    if unresolved := [t for t in record.transfers if t.position is None]:
        return [f"{len(unresolved)} transfers got no receipt, such as {unresolved[0]}"]
    return [
        f"{promise.__name__}: {breach}"
        for promise in planted(record)
        for breach in islice(promise(schedule, record), 3)
    ]


def blind_spots(schedule, record):
    """A check that cannot fail on this record says nothing by passing."""
    missed = [promise for promise, false in planted(record).items() if not any(promise(schedule, false))]
    return [f"{promise.__name__} missed a planted error" for promise in missed]
