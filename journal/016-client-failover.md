# 016. Resend when overtaken, not when late

**Problem.** A broken connection is easy: move at once. Silence is not. The validator may be paused, cut off or dropping
requests, and then another should be asked. Or the whole network may be replacing a leader, and then every resend is one
more signature to check just when the backlog must clear.

**Options.**
- *Timer:* ask another validator after 500 ms of silence, and again after longer each time.
- *Overtaken:* wait at least 500 ms, more if recent waits are long, and ask another only if a request that was sent later,
  by any client in the process, already has its receipt. While nothing is overtaken, one scout goes every 50 ms, in case
  all of the process's traffic is at the faulty validator. The timer is this, with both conditions taken out of
  `Asking::is_time_to_hedge`.

**Measured** at 58e3168 with `epochal-lab run --validators 7 --rate 10000 --seconds 8 --accounts 100000 --seed 1`: 2,000
clients, 79,448 transfers, loopback, an event at 3 s. Three runs each, alternating. The 32 cores were shared with other
work, at a load average of 90 to 340, so the waits are noisy and only the resends tell the options apart.

| Event | Option | Resends | Worst p99, ms |
|---|---|---|---|
| Three paused for 2 s: no quorum | timer | 37,062 / 90,004 / 59,594 | 2,253 / 4,415 / 2,869 |
| | overtaken | 1,699 / 2,798 / 124,706 | 2,917 / 2,988 / 11,355 |
| One paused for good | timer | 1,018 / 1,010 / 303,048 | 578 / 580 / 8,999 |
| | overtaken | 1,127 / 1,232 / 1,120 | 824 / 637 / 1,384 |
| One killed | overtaken | 307 / 226 / 264 | 218 / 266 / 270 |

No run left a transfer unresolved or broke a promise.

**Choice.** Overtaken. In two stalls of three it resent over ten times less than the timer ever did, and the timer also ran
away once with only one validator paused. The price is a later hedge from a validator that really is silent, since the SDK
looks twice, 100 ms apart, before it blames one.

**Not explained.** In the third stall nothing committed for 9.3 s, at a load average of 320. After 4 s validators answer
"no quorum", and the SDK takes each such request elsewhere, outside the rule above. That would account for the resends, but
whether they or the load prolonged the stall was not found out. [Journal 030](030-terms-and-failed-leaders.md) later found a
fault in the back-off that stalls in just this way.

**Wrong guess.** That any receipt is a sign of progress. An earlier stall had 20,089 resends where its neighbours had about
3,000, and receipts kept arriving in it. A request that already has its entry is answered at once, even while nothing
commits, and so seems to overtake all the others. Now a receipt counts only if a newer statement has been verified since
its request was sent. A test shows the storm without that rule.

**By argument only.**
- What one client learns of a validator, all in the process use. A shunned validator gets requests again only after it has
  answered a status probe, so no payment is the experiment.
- Each client orders the other endpoints by a hash of its own, which spreads a dead validator's clients with no
  coordination. It goes home when it can; otherwise a rolling restart would pile everyone on a few nodes.
- "Busy" holds back the whole stream, and the oldest request leaves first. If only the refused request waited, new ones
  would take every free place, and the sender's lowest sequence would starve.
- Checkpoints are fetched once for each endpoint, not once for the process, or a liar could hold the only turn.
