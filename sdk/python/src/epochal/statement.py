"""An account statement is made of postings: the entries whose movements name the account."""

from collections.abc import Mapping
from dataclasses import dataclass, replace
from typing import Self, TypeVar

from .codec import I128, U64, require
from .entry import Entry, PlacedHold
from .movement import Movement, movements
from .operations import PaymentId
from .request import Request

K = TypeVar("K")
V = TypeVar("V")


@dataclass(frozen=True)
class Line:
    """One movement of money, as the account's holder sees it."""

    position: U64
    epoch: U64
    time: U64
    movement: Movement
    change: I128
    """Negative for a debit."""
    balance: U64
    """Afterwards. It is proved only in an `AccountStatement`."""

    @property
    def id(self) -> PaymentId:
        """That of a payment is what a `Return` names."""
        return PaymentId(self.position, self.movement.index)


@dataclass(frozen=True)
class Lines:
    """A page of a statement. Each transfer is proved; that none is left out is one node's word."""

    lines: list[Line]
    through: U64
    """How far that node had read the log."""
    next: U64 | None
    """Where the next page starts, unless this is the last."""
    epoch: U64
    """The epoch that that node was in."""


class Listing(dict[K, V]):
    """A list that takes several reads, and a proved point of the log that none of them is older than."""

    def __init__(self, items: Mapping[K, V], epoch: int, position: int) -> None:
        super().__init__(items)
        self.epoch, self.position = epoch, position


@dataclass(frozen=True)
class Mark:
    """A position, and how many lines an account is known to have had through it. The default is the start."""

    position: U64 = 0
    postings: U64 = 0
    last_line: U64 = 0
    """The time of the last of those lines. Only a period that begins later can be cut from what follows."""

    def __post_init__(self) -> None:
        require(self.postings == 0 or self.last_line > 0, "a mark needs the time of its last line")


@dataclass(frozen=True)
class AccountStatement:
    """A statement in which the lines, their completeness and every balance are proved."""

    opening: U64
    lines: list[Line]
    closing: U64
    mark: Mark
    """Where it ends. Keep it, and the next statement has to read only what came after."""
    time: U64
    """No line that is missing here can have this time or an earlier one."""
    start: Mark
    """Where it begins."""
    epoch: U64
    """The epoch in which it was read."""

    def between(self, since: int, until: int) -> Self:
        """The part from `since` and before `until`, in microseconds since 1970.

        It raises `ValueError` unless the statement covers all of that period.
        """
        day = self.before(until)
        day._check_covers(since)
        earlier = [line for line in day.lines if line.time < since]
        if not earlier:
            return day
        start = Mark(earlier[-1].position, day.start.postings + len(earlier), earlier[-1].time)
        return replace(day, opening=earlier[-1].balance, lines=day.lines[len(earlier) :], start=start)

    def before(self, until: int) -> Self:
        """The part before a cut-off, which must have passed, and must lie after the mark that it began at."""
        self._check_covers(until)
        kept = [line for line in self.lines if line.time < until]
        later, mark = self.lines[len(kept) :], self.mark
        if later:
            last_line = kept[-1].time if kept else self.start.last_line
            mark = Mark(later[0].position - 1, mark.postings - len(later), last_line)
        closing = kept[-1].balance if kept else self.opening
        return replace(self, lines=kept, closing=closing, mark=mark, time=until - 1)

    def _check_covers(self, time: int) -> None:
        if self.start.postings > 0 and time <= self.start.last_line:
            raise ValueError("the mark lies inside the period or after it; give an earlier mark, or none")
        if time > self.time + 1:
            raise ValueError(f"the period is not over: the statement reaches only to time {self.time}")


@dataclass(frozen=True)
class FeedItem:
    """One movement that names one of a client's accounts. Both the movement and the ownership are proved."""

    position: int
    epoch: int
    time: int
    account: int
    movement: Movement
    change: int
    incoming_hold: PlacedHold | None
    """If the entry placed a hold that this account may accept, the hold's terms."""
    request: Request | None = None
    """The entry's, which an expiry lacks. A netted payment's details are in `Client.request_of(id)`."""

    @property
    def id(self) -> PaymentId:
        """That of a payment is what a `Return` names."""
        return PaymentId(self.position, self.movement.index)


@dataclass(frozen=True)
class FeedPage:
    """It is proved that no item is left out, and if there are none, that there were none at `position`."""

    items: list[FeedItem]
    next: int
    """Where to resume. Store it together with what you did about the items."""
    epoch: int
    position: int
    """Those of the ledger that proved the page."""


def accounts_named(movement: Movement) -> list[int]:
    return [each for each in dict.fromkeys((movement.payer, movement.payee)) if each is not None]


def feed_items(entry: Entry, own: set[int]) -> list[FeedItem]:
    items, placed = [], entry.hold_placed
    for movement in movements(entry):
        for account in filter(own.__contains__, accounts_named(movement)):
            incoming = placed if placed and placed.transfer.payee == account else None
            items.append(
                FeedItem(
                    entry.position,
                    entry.epoch,
                    entry.time,
                    account,
                    movement,
                    movement.change(account),
                    incoming,
                    entry.request,
                )
            )
    return items
