"""Finds queued payments that can settle together. Entries and balances go in, and a set comes out.

The search is the Rust SDK's, after Bech and Soramäki (2001). It starts from the whole queue. While an account
would be short, it drops that account's smallest payment that ends the shortfall, or else its largest. It then
adds back whatever still fits.

Anyone can queue anything at no cost, so requests are given out by round robin. Each payment is in one line:
the lone payments share one, and each sender has one for the deals that it began. The line that was served
longest ago goes next. Among lone payments, a sender that spoils a set waits behind the others, and each gets
an equal share of a set that cannot hold all that is covered.
"""

import bisect
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import astuple, dataclass

from .codec import encode
from .domains import hash_as
from .entry import BatchRefused, Done, Entry, EpochClosed, Outcome, Refusal
from .operations import (
    MAX_NETTED,
    MAX_NETTED_CREDIT,
    Queue,
    QueuedPayment,
    RevokeClient,
    RotateClient,
    SettleNet,
    Transfer,
    Unqueue,
)
from .records import Account

_Party = tuple[str, int]
"""Who takes a turn: a payment's sender, or its account if the sender is unknown."""
_Unit = list[QueuedPayment]
"""A lone payment, or all the legs of a deal."""


def set_digest(legs: Iterable[Transfer]) -> bytes:
    """Names the deal that has these legs, in whatever order they are given."""
    return hash_as("net set", encode(sorted(legs, key=astuple), tuple[Transfer, ...]))


@dataclass(frozen=True)
class Waiting:
    """A payment in the queue."""

    payment: QueuedPayment
    expires: int
    """From when it can no longer settle, in microseconds since 1970."""
    set: bytes | None = None
    """The deal of which it is a leg, if any."""
    copies: int = 1
    """How many of that deal's legs are just this transfer."""


class Resolver:
    """The queue, as the log shows it."""

    def __init__(self) -> None:
        self._queue: dict[int, Waiting] = {}
        self._signers: dict[int, tuple[int, bytes]] = {}
        """The client and the key that signed each payment that was seen in the log."""
        self._keys: dict[int, bytes | None] = {}
        """The key of each client that was seen to be rotated or revoked."""
        self._served: dict[_Party | None, int] = {}
        """When each line was last served. A line of deals has the name of its party."""
        self._spoilers: dict[_Party, int] = {}
        """When each party last spoilt a set of lone payments, if none has settled since."""
        self._rounds = 0
        """How many sets were tried, which is the clock of those two."""
        self._crowded_out = set[int]()
        """The payments that were above a daily cap together with others. Each is tried once more."""
        self._refused = set[bytes]()
        """The sets that were refused as a whole. Each is tried only once more."""
        self._limits_credits = False
        """Whether an epoch of protocol version 3 was seen to begin."""

    def follow(self, entry: Entry) -> None:
        """Takes in the next entry. Nothing is queued for over seven days, so no older entry is needed."""
        self._limits_credits |= isinstance(entry.content, EpochClosed) and entry.content.next_version >= 3
        if not (request := entry.request):
            return
        match request.operation, entry.outcome:
            case Queue(transfer, seconds, others), Done():
                payment, legs = QueuedPayment(entry.position, transfer), [transfer, *others]
                deal = set_digest(legs) if others else None
                expires = entry.time + seconds * 10**6
                self.add(
                    Waiting(payment, min(expires, request.deadline or expires), deal, legs.count(transfer))
                )
                self._signers[entry.position] = request.sender.number, request.key
            case RotateClient(client, key), Done():
                self._keys[client] = key
            case RevokeClient(client), Done():
                self._keys[client] = None
            case Unqueue(position), Done():
                self.forget(position)
            case SettleNet(payments), Done():
                for payment in payments:
                    self.forget(payment.position)

    def add(self, waiting: Waiting) -> None:
        """Adds a payment that is known by other means than `follow`."""
        self._queue[waiting.payment.position] = waiting

    def forget(self, position: int) -> None:
        """Leaves a payment out from now on."""
        self._queue.pop(position, None)
        self._signers.pop(position, None)
        self._crowded_out.discard(position)

    def forget_stopped(self, accounts: Mapping[int, Account]) -> None:
        """Leaves out the payments that cannot settle because one of these accounts is frozen or closed."""
        payers = {number for number, each in accounts.items() if each.closed or each.frozen.debits}
        payees = {number for number, each in accounts.items() if each.closed or each.frozen.credits}
        self._forget_if(lambda each: each.transfer.payer in payers or each.transfer.payee in payees)

    def learn(self, found: Sequence[QueuedPayment], outcome: Outcome | None) -> None:
        """Takes in what the ledger made of a set that was found, so that the next one differs."""
        parties = sorted(set(map(self._party, found)))
        line, spoilers = self._line(found), list[_Party]()
        self._rounds += 1
        self._served[line] = self._rounds
        match outcome:
            case Done():
                for payment in found:
                    self.forget(payment.position)
            case BatchRefused(index, refusal):
                spoilers = [self._party(found[index])]
                self._leave_out(found[index], refusal, set(found[:index]))
            case _:
                # The ledger does not say whose balance has fallen. Trying half of them finds that out.
                name = set_digest(each.transfer for each in found)
                if len(parties) == 1 or name in self._refused:
                    self.forget(found[-1].position)
                self._refused.add(name)
                spoilers = parties[::2]
        if line is None:
            if not spoilers:
                self._spoilers.clear()
            self._spoilers |= dict.fromkeys(spoilers, self._rounds)

    def _leave_out(self, refused: QueuedPayment, refusal: Refusal, passed: set[QueuedPayment]) -> None:
        """Leaves out a payment and what its allowance would also refuse, but for those that have passed."""
        failing, allowance = {refused}, self._allowance(refused)
        if refusal in (Refusal.NOT_OWNER, Refusal.ABOVE_PAYMENT_CAP, Refusal.ABOVE_DAILY_CAP):
            least = 0 if refusal == Refusal.NOT_OWNER else refused.transfer.amount
            alike = (each.payment for each in self.waiting if self._allowance(each.payment) == allowance)
            failing |= {each for each in alike if each.transfer.amount >= least} - passed
        is_crowded = refusal == Refusal.ABOVE_DAILY_CAP and allowance in map(self._allowance, passed)
        for payment in failing:
            if is_crowded and payment.position not in self._crowded_out:
                self._crowded_out.add(payment.position)
            else:
                self.forget(payment.position)

    def expire(self, now: int) -> None:
        """Drops the payments whose time is up."""
        self._forget_if(lambda each: self._queue[each.position].expires <= now)

    @property
    def waiting(self) -> list[Waiting]:
        """The queued payments, oldest first."""
        return [self._queue[position] for position in sorted(self._queue)]

    def find(self, balances: Mapping[int, int]) -> tuple[QueuedPayment, ...]:
        """A set for `SettleNet`, which is empty if none was found. An account that is not given has nothing.

        The best set is NP-hard to find, so this one may leave out payments that another would settle.

        The ledger settles a deal only by itself. So a set is one deal, or else lone payments. Give its
        outcome to `learn`, and search again.
        """
        live = [each for each in self.waiting if self._has_its_key(each.payment)]
        lone = [each for each in live if not each.set and self._fits([each.payment])]
        deals = [legs for legs in _deals(live) if self._fits(legs)]
        for deal in sorted([*deals, []], key=lambda legs: self._served.get(self._line(legs), 0)):
            if deal and _covered([deal], balances):
                return tuple(deal)
            if not deal and (found := self._find_lone(lone, balances)):
                return tuple(found)
        return ()

    def _fits(self, unit: _Unit) -> bool:
        """Whether a set may hold this. Version 3 settles nothing above its limit that version 2 queued."""
        positions = _Positions(unit, {})
        positions.apply(unit, 1)
        return not (self._limits_credits and positions.overpays(unit))

    def _find_lone(self, lone: list[Waiting], balances: Mapping[int, int]) -> list[QueuedPayment]:
        """A spoiler's payments take part only if there is no set without them."""
        spoilt = [self._spoilers.get(self._party(each.payment), 0) for each in lone]
        for latest in sorted(set(spoilt)):
            ahead = [each for each, when in zip(lone, spoilt, strict=True) if when <= latest]
            if found := self._find_within_caps(ahead, balances):
                return found
        return []

    def _find_within_caps(self, queue: list[Waiting], balances: Mapping[int, int]) -> list[QueuedPayment]:
        """A crowded-out payment takes part only if the set would otherwise leave its allowance unused."""
        clear = [each for each in queue if each.payment.position not in self._crowded_out]
        found = self._find_among(clear, balances)
        used = set(map(self._allowance, found))
        wider = [
            each
            for each in queue
            if each.payment.position not in self._crowded_out or self._allowance(each.payment) not in used
        ]
        retried = self._find_among(wider, balances) if len(wider) > len(clear) else []
        return retried or found

    def _find_among(self, queue: list[Waiting], balances: Mapping[int, int]) -> list[QueuedPayment]:
        lone = [each.payment for each in queue]
        netted = [payment for (payment,) in _covered([[payment] for payment in lone], balances)]
        (positions := _Positions(netted, balances)).apply(netted, 1)
        if len(netted) <= MAX_NETTED and not positions.overpays(netted):
            return netted
        return _part_of(netted, self._in_turns(netted) + self._in_turns(set(lone) - set(netted)), balances)

    def _in_turns(self, payments: Iterable[QueuedPayment]) -> list[QueuedPayment]:
        """Each party's smallest payment, then each one's next, and so on."""
        counts, ranked = Counter[_Party](), {}
        for payment in sorted(payments, key=_size):
            counts[party := self._party(payment)] += 1
            ranked[counts[party], payment.position] = payment
        return [ranked[rank] for rank in sorted(ranked)]

    def _line(self, found: Sequence[QueuedPayment]) -> _Party | None:
        first = self._queue.get(found[0].position) if found else None
        return self._party(first.payment) if first and first.set else None

    def _party(self, payment: QueuedPayment) -> _Party:
        signer = self._signers.get(payment.position)
        return ("client", signer[0]) if signer else ("payer", payment.transfer.payer)

    def _allowance(self, payment: QueuedPayment) -> tuple[_Party, int]:
        return self._party(payment), payment.transfer.payer

    def _has_its_key(self, payment: QueuedPayment) -> bool:
        signer = self._signers.get(payment.position)
        return not signer or self._keys.get(signer[0], signer[1]) == signer[1]

    def _forget_if(self, is_dead: Callable[[QueuedPayment], bool]) -> None:
        for position in [position for position, each in self._queue.items() if is_dead(each.payment)]:
            self.forget(position)


class _Positions:
    """Each account's balance after some payments, and the accounts for which that is below zero."""

    def __init__(self, payments: Iterable[QueuedPayment], balances: Mapping[int, int]) -> None:
        payers = {payment.transfer.payer for payment in payments}
        self.after = defaultdict(int, {payer: balances.get(payer, 0) for payer in payers})
        self.short = set[int]()
        self.room = defaultdict[int, int](lambda: MAX_NETTED_CREDIT)
        """How much more one set may pay to each account."""

    def overpays(self, payments: Iterable[QueuedPayment]) -> bool:
        """Whether any payee of these payments gets more than one set may pay it."""
        return any(self.room[payment.transfer.payee] < 0 for payment in payments)

    def apply(self, unit: _Unit, sign: int) -> None:
        """Adds a unit with a sign of 1, and takes it back with -1."""
        for transfer in (payment.transfer for payment in unit):
            self.room[transfer.payee] -= sign * transfer.amount
            for account, direction in ((transfer.payer, -sign), (transfer.payee, sign)):
                self.after[account] += direction * transfer.amount
                (self.short.add if self.after[account] < 0 else self.short.discard)(account)


def _deals(queue: list[Waiting]) -> list[_Unit]:
    """Those that have all their legs, oldest first, without any leg that was queued too often."""
    deals, queued = defaultdict[bytes, _Unit](list), Counter[tuple[bytes, Transfer]]()
    for each in queue:
        if each.set:
            queued[each.set, each.payment.transfer] += 1
            if queued[each.set, each.payment.transfer] <= each.copies:
                deals[each.set].append(each.payment)
    return [
        legs
        for name, legs in deals.items()
        if len(legs) <= MAX_NETTED and name == set_digest(leg.transfer for leg in legs)
    ]


def _size(payment: QueuedPayment) -> tuple[int, int]:
    return payment.transfer.amount, payment.position


def _part_of(
    netted: list[QueuedPayment], seeds: list[QueuedPayment], balances: Mapping[int, int]
) -> list[QueuedPayment]:
    """A set that fits one request: each seed with the netted payments that fund it, if there is room.

    They must credit no account too much. A first payment that needs no other may be of any amount, since
    protocol version 2 settles it, and version 3 would not have queued it.
    """
    positions, unused = _Positions(seeds, balances), defaultdict[int, list[QueuedPayment]](list)
    for payment in sorted(netted, key=_size):
        unused[payment.transfer.payee].append(payment)
    # For each payer, the smallest seed that failed. No larger one is tried, which bounds the work.
    failed: dict[int, int] = {}
    found, funding = set[QueuedPayment](), set(netted)
    for seed in seeds:
        if seed in found or seed.transfer.amount >= failed.get(seed.transfer.payer, 2**64):
            continue
        # A payee that has no room must not hold up the payer's larger payments to others.
        if found and positions.room[seed.transfer.payee] < seed.transfer.amount:
            continue
        if seed in funding:
            own = unused[seed.transfer.payee]
            del own[bisect.bisect_left(own, _size(seed), key=_size)]
        positions.apply(group := [seed], 1)
        while positions.short and len(found) + len(group) < MAX_NETTED:
            if not (own := unused[account := min(positions.short)]):
                break
            enough = bisect.bisect_left(own, (-positions.after[account], 0), key=_size)
            group.append(own.pop(min(enough, len(own) - 1)))
            positions.apply(group[-1:], 1)
        if positions.short or (len(group) > 1 and positions.overpays(group)):
            positions.apply(group, -1)
            for payment in funding.intersection(group):
                bisect.insort(unused[payment.transfer.payee], payment, key=_size)
            failed[seed.transfer.payer] = seed.transfer.amount
        else:
            found.update(group)
        if len(found) == MAX_NETTED:
            break
    return sorted(found, key=lambda payment: payment.position)


def _covered(units: list[_Unit], balances: Mapping[int, int]) -> list[_Unit]:
    """Those of the units that leave no account short, in the same order."""
    positions = _Positions((payment for unit in units for payment in unit), balances)
    after, short, apply = positions.after, positions.short, positions.apply
    # Of equal amounts, the latest comes first.
    debits = defaultdict[int, list[tuple[int, int]]](list)
    for nth, unit in enumerate(units):
        apply(unit, 1)
        for payment in unit:
            bisect.insort(debits[payment.transfer.payer], (payment.transfer.amount, -nth))
    dropped = set[int]()
    while short:
        own = debits[account := min(short)]
        nth = -own.pop(min(bisect.bisect_left(own, (-after[account],)), len(own) - 1))[1]
        if nth not in dropped:
            dropped.add(nth)
            apply(units[nth], -1)
    for nth in sorted(dropped):
        apply(units[nth], 1)
        if short:
            apply(units[nth], -1)
        else:
            dropped.remove(nth)
    return [unit for nth, unit in enumerate(units) if nth not in dropped]
