# 094. Four faults around the archives, and two tests that had gone slack

| Fault | Chosen | Not chosen |
|---|---|---|
| One slow archive delayed the comparison of all, and every read of an old entry | A thread for each. Reads try first the archive whose last passed round began latest, which needs no clock | A shorter timeout, which a slow archive can stay just within |
| Members could differ in `volume_level` | It is part of the format, and only a `localnet` may change it | A rule on the ledger, for a number that no network needs to change |
| A restart forgot a lost volume | An empty file names it until it is back | Sampling again, which would seldom find it |
| A backup copied old segments unread | Each is scanned in the copy, and damage fails the command | Salvaging silently, which would leave a backup with a gap |

The governors still name the archives outside the ledger.

## The tests

[Journal 068](068-a-sync-that-keeps-its-work.md) changed two fault tests, and the meaning of a setting. Someone who had not written it read those changes.

- `a_lost_trail_…` was as strict. It loses the effects by clearing the servers' logs and not by overflowing a buffer, and has the same limits.
- `…never_reach_the_tail…` was not. Its server was dropped for an answer of the wrong kind, before any effects were looked at. It now also meets servers
  that open a gap with a true answer, and then close it by one block at a time, or by none.
- `served_effects_bytes` used to make simulated servers forget effects, and now only shortens their answers. So the random runs no longer set out to lose them.
  A scenario now has every server sync its own state while a newcomer is cut off.
