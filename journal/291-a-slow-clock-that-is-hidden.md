# 291. C9: Byzantine validators could hide a slow clock

**How it showed.** The quorum needed a small validator whose clock was slow, since a Byzantine one never voted. That one's pongs showed a true clock, so every leader saw a quorum for its own time. Nothing committed.

**Cause.** [The first fix](195-a-slow-clock-in-a-bare-quorum.md) believed that whoever is present will vote.

**Fix.** Once views have failed for 30 s without a handover, a leader heeds the slowest clock of all, up to an allowance that doubles every five seconds. That lasts for sixteen views after the failures.

| Choice | Why |
|---|---|
| The time since a handover, and not the views since a commit | Byzantine leaders could commit an empty block in each of their turns. They can reset that time only twice each |
| Leaders date blocks back, and voters do not vote ahead | If a blocking set's clocks excused a vote, one fast honest clock and the attackers could end unbonding early |
| It ends after sixteen views | The slowest clock may be a Byzantine one, which would otherwise stop block time for good |

**Tests.** The last two scenarios in `slow_clock.rs`, a unit test and two planted bugs. The second scenario shows that a Byzantine clock moves block time neither before an outage nor soon after it.

**Cost.** Under this attack the log commits in bursts, a minute or so apart, until the clock is set. After views have failed for half a minute for any reason, one slow clock holds block time back for sixteen more.
A quorum that is simply lost fails no views, and so does not bring that about.
