"""Which business day a moment is in. See `docs/reference/ledger.md`."""

import datetime
from dataclasses import dataclass

from .codec import I32, U8, U32, U64, decode, encode
from .messages import Function
from .native import compute


@dataclass(frozen=True)
class ClockChange:
    """A moment of each year. Week 5 is the month's last, and weekday 0 is Sunday."""

    month: U8
    week: U8
    weekday: U8
    seconds: I32


@dataclass(frozen=True)
class SummerTime:
    offset: I32
    begins: ClockChange
    ends: ClockChange


@dataclass(frozen=True)
class TimeZone:
    """A zone's rule. Offsets are in seconds ahead of UTC, and nothing follows from the name."""

    name: str
    offset: I32
    summer: SummerTime | None = None


@dataclass(frozen=True)
class Cutoff:
    seconds: U32
    """After midnight on the zone's clocks."""
    zone: TimeZone


@dataclass(frozen=True)
class SetCutoff:
    """Sets when business days end, from one date until that of any later change."""

    first_day: U32
    """In days since 1970-01-01."""
    cutoff: Cutoff


@dataclass(frozen=True)
class BusinessDays:
    """When a network's business days end. Times are in microseconds since 1970, as an entry's is.

    It is final for entries that were in the log when it was read. The governors may move a later cut-off.
    """

    day_seconds: U64
    cutoff_seconds: U64
    """After midnight UTC, until the first change."""
    changes: tuple[SetCutoff, ...] = ()

    def cutoff_after(self, time: int) -> int:
        """The end of the business day of an entry with this time."""
        return self._day_of(time)[1]

    def date_of(self, time: int) -> datetime.date:
        """The date of that day."""
        return datetime.date(1970, 1, 1) + datetime.timedelta(self._day_of(time)[0])

    def _day_of(self, time: int) -> tuple[int, int]:
        date, end = decode(tuple[U32, U64], compute(Function.DAY_OF, encode(self), encode(time, U64)))
        return date, end
