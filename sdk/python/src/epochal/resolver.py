"""Finds queued payments that can settle together. Entries and balances go in, and a set comes out.

`crates/client/src/resolver.rs` has the search, and says how senders take turns.
"""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass

from . import native
from .codec import U32, U64, Hash, decode, encode
from .entry import Entry, Outcome, Refusal, Refused
from .messages import Function, Make, Method, ResolverMethod
from .operations import QueuedPayment, Transfer
from .records import Account, Record


def set_digest(legs: Iterable[Transfer]) -> bytes:
    """Names the deal that has these legs, in whatever order they are given."""
    return native.compute(Function.SET_DIGEST, encode(list(legs), list[Transfer]))


@dataclass(frozen=True)
class Waiting:
    """A payment in the queue."""

    payment: QueuedPayment
    expires: U64
    """From when it can no longer settle, in microseconds since 1970."""
    set: Hash | None = None
    """The deal of which it is a leg, if any."""
    copies: U32 = 1
    """How many of that deal's legs are just this transfer."""


class Resolver:
    """The queue, as the log shows it."""

    def __init__(self) -> None:
        self._object = native.make(Make.RESOLVER)

    def follow(self, entry: Entry) -> None:
        """Takes in the next entry. Nothing is queued for over seven days, so no older entry is needed."""
        self._call(ResolverMethod.FOLLOW, entry.encoded)

    def add(self, waiting: Waiting) -> None:
        """Adds a payment that is known by other means than `follow`."""
        self._call(ResolverMethod.ADD, encode(waiting))

    def forget(self, position: int) -> None:
        """Leaves a payment out from now on."""
        self._call(ResolverMethod.FORGET, encode(position, U64))

    def forget_stopped(self, accounts: Mapping[int, Account]) -> None:
        """Leaves out the payments that cannot settle because one of these accounts is frozen or closed."""
        records = [(number, account.to_record()) for number, account in accounts.items()]
        self._call(ResolverMethod.FORGET_STOPPED, encode(records, list[tuple[U64, Record]]))

    def learn(self, found: Sequence[QueuedPayment], outcome: Outcome | None) -> None:
        """Takes in what the ledger made of a set that was found, so that the next one differs."""
        known = Refused(Refusal.INSUFFICIENT_FUNDS) if outcome is None else outcome
        self._call(ResolverMethod.LEARN, encode(found, list[QueuedPayment]), encode(known, Outcome))

    def expire(self, now: int) -> None:
        """Drops the payments whose time is up."""
        self._call(ResolverMethod.EXPIRE, encode(now, U64))

    @property
    def waiting(self) -> list[Waiting]:
        """The queued payments, oldest first."""
        return decode(list[Waiting], self._call(ResolverMethod.WAITING))

    def find(self, balances: Mapping[int, int]) -> tuple[QueuedPayment, ...]:
        """A set for `SettleNet`, which is empty if none was found. An account that is not given has nothing.

        The best set is NP-hard to find, so this one may leave out payments that another would settle.

        The ledger settles a deal only by itself. So a set is one deal, or else lone payments. Give its
        outcome to `learn`, and search again.
        """
        found = self._call(ResolverMethod.FIND, encode(list(balances.items()), list[tuple[U64, U64]]))
        return decode(tuple[QueuedPayment, ...], found)

    def _call(self, *method: bytes) -> bytes:
        return native.call(self._object, Method.RESOLVER, *method)
