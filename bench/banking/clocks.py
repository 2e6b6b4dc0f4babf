"""A made-up time zone, in which summer time begins during the run and the cut-off follows soon after."""

import datetime

SECOND, HOUR = datetime.timedelta(seconds=1), datetime.timedelta(hours=1)


class Clocks:
    def __init__(self, seconds: int) -> None:
        """The clocks change after a third of so many seconds. The cut-off comes after half, at 21:MM."""
        now = datetime.datetime.now(datetime.UTC).replace(microsecond=0)
        change, cutoff = (now + seconds // part * SECOND for part in (3, 2))
        ahead = (21 - cutoff.hour + 12) % 24 - 12
        self.cutoff = cutoff.astimezone(datetime.timezone(ahead * HOUR))
        self.date = self.cutoff.date()
        # There, the next date has begun by the cut-off.
        self.further_east = datetime.timezone((ahead + 3) * HOUR)
        begins = change + (ahead - 1) * HOUR
        summer = f"M{begins.month}.{(begins.day + 6) // 7}.{begins.isoweekday() % 7}/{begins:%T}"
        self.rule = f"WIN{1 - ahead}SUM,{summer},M{(begins.month + 5) % 12 + 1}.1.0"
