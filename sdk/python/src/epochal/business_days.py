"""The rule of which business day a moment is in. See `docs/ledger.md`."""

import datetime
from dataclasses import dataclass

from .codec import U64

_MICROS = 1_000_000


@dataclass(frozen=True)
class BusinessDays:
    """When a network's business days end. Times are in microseconds since 1970, as an entry's is."""

    day_seconds: U64
    cutoff_seconds: U64
    """After midnight UTC."""

    def cutoff_after(self, time: int) -> int:
        """The end of the business day of an entry with this time."""
        seconds = time // _MICROS
        return (seconds + self.day_seconds - (seconds - self.cutoff_seconds) % self.day_seconds) * _MICROS

    def date_of(self, time: int) -> datetime.date:
        """The date of that day, which is the date in UTC of its last moment."""
        return datetime.datetime.fromtimestamp(self.cutoff_after(time) // _MICROS - 1, datetime.UTC).date()
