"""Finds queued payments that can settle together. Entries and balances go in, and a set comes out.

The search is the Rust SDK's, after Bech and Soramäki (2001). It starts from the whole queue. While an account
would be short, it drops that account's smallest payment that ends the shortfall, or else its largest. It then
adds back whatever still fits.
"""

import bisect
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import astuple, dataclass

from .codec import encode
from .domains import hash_as
from .entry import Done, Entry
from .operations import MAX_NETTED, Queue, QueuedPayment, SettleNet, Transfer, Unqueue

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

    def follow(self, entry: Entry) -> None:
        """Takes in the next entry. Nothing is queued for over seven days, so no older entry is needed."""
        match entry.request and entry.request.operation, entry.outcome:
            case Queue(transfer, seconds, others), Done():
                payment, legs = QueuedPayment(entry.position, transfer), [transfer, *others]
                deal = set_digest(legs) if others else None
                self.add(Waiting(payment, entry.time + seconds * 10**6, deal, legs.count(transfer)))
            case Unqueue(position), Done():
                self.forget(position)
            case SettleNet(payments), Done():
                for payment in payments:
                    self.forget(payment.position)

    def add(self, waiting: Waiting) -> None:
        """Adds a payment that is known by other means than `follow`."""
        self._queue[waiting.payment.position] = waiting

    def forget(self, position: int) -> None:
        """It knows of no freeze or limit, so call this for the payment at which the ledger refuses a set."""
        self._queue.pop(position, None)

    def expire(self, now: int) -> None:
        """Drops the payments whose time is up."""
        self._queue = {position: each for position, each in self._queue.items() if now < each.expires}

    @property
    def waiting(self) -> list[Waiting]:
        """The queued payments, oldest first."""
        return [self._queue[position] for position in sorted(self._queue)]

    def find(self, balances: Mapping[int, int]) -> tuple[QueuedPayment, ...]:
        """A set for `SettleNet`, which is empty if none was found. An account that is not given has nothing.

        The best set is NP-hard to find, so this one may leave out payments that another would settle.

        The ledger settles a deal only by itself. So a set is the oldest deal that is covered, or else lone
        payments. Search again once it has settled.
        """
        deals = defaultdict[bytes | None, _Unit](list)
        queued = Counter[tuple[bytes | None, Transfer]]()
        for each in self.waiting:
            queued[each.set, each.payment.transfer] += 1
            if each.set is None or queued[each.set, each.payment.transfer] <= each.copies:
                deals[each.set].append(each.payment)
        lone = [[payment] for payment in deals.pop(None, [])]
        for name, legs in deals.items():
            is_whole = len(legs) <= MAX_NETTED and name == set_digest(leg.transfer for leg in legs)
            if is_whole and _covered([legs], balances):
                return tuple(legs)
        return tuple(payment for (payment,) in _covered(_covered(lone, balances)[:MAX_NETTED], balances))


def _covered(units: list[_Unit], balances: Mapping[int, int]) -> list[_Unit]:
    """Those of the units that leave no account short, in the same order."""
    payers = {payment.transfer.payer for unit in units for payment in unit}
    after, short = defaultdict(int, {payer: balances.get(payer, 0) for payer in payers}), set[int]()

    def apply(unit: _Unit, sign: int) -> None:
        for transfer in (payment.transfer for payment in unit):
            for account, direction in ((transfer.payer, -sign), (transfer.payee, sign)):
                after[account] += direction * transfer.amount
                (short.add if after[account] < 0 else short.discard)(account)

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
