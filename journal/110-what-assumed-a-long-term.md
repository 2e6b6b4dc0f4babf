# 110. What still assumed a long term

**Problem.** A second reader who had written none of it attacked [short terms](090-short-terms.md), and the fixes of
[the first reading](107-an-attack-on-short-terms.md). No fork was found, and no voting, commit or handover rule changed. The most useful question was
which waits and delays had been shorter than a term of a second, and were longer than one of 250 ms.

Each row is a scenario in `short_terms.rs` or `slow_checks.rs` that failed before its fix.

| Fault | Needs | Before | After |
|---|---|---|---|
| A request that the ledger would skip was held for ever | A key that is revoked with requests in flight | No answer in 10 s | Refused |
| A distant node's requests always came too late | A round trip of over a term | Some not placed in 3 s, one not in 30 | All placed within 3 s |
| So did its `close` | The same, and a third that votes but does not say `close` | No handover in 60 s | Within 10 s |
| Forgeries kept every honest request from its check | Any peer, and slow machines | Nothing placed in 5 s | 1 s, or 1.8 s once terms are used up |
| A leader had a backlog sent again at will | One seat | 200 times in a term | At most 4 |
| The next leader occupied the workers | One seat | 1 s for a transfer under an honest leader | Under 0.1 s |
| A peer seemed near | Any peer | A quorum 80 ms away read as 4 ms | At least 80 |

## No request was ever overdue

A node asks the ledger again about a request that has been with the leader for 750 ms. But each change of leader sent it afresh, and restarted that
clock. So a request that had become worthless was sent to every leader for ever, and kept its caller's credit and its place in the window. The clock now
runs from the first sending. It is still the latest sending that decides whether to send it again, so an overload costs no more traffic than before.

The fix alone would have made a false refusal. A node holds one request for each sequence, so one that was signed again with a new key waited on the old one, and would
have been told that its key was wrong. It now takes the old one's place. That has only a unit test.

## Always one leader late

A node forwards its backlog when it sees a term's `last` block. If its round trip is longer than a term, that arrives after the next leader's `last`
block too, and so on for ever. Only new requests were copied to a later leader. Terms grow with the quorum's rounds, and so not with the distance of a minority.

| Option | |
|---|---|
| A past leader passes requests on | They would be charged to its own share, which any peer could then use up. Not built |
| Send overdue requests further ahead | That adds copies in an overload, when they cost most. Not built |
| **Copy them to whoever will lead when they arrive** | No change while one and a half round trips are less than a term |

A node's own requests, `close` among them, now get the same copy.

**Left.** The distance is the shortest round trip that was measured. A near node whose link *turns* slow is helped only by accident: its pings go
unanswered, so it passes over the next leaders. With 0.3 to 1.2 s added to its round trip, one transfer took 1.2 to 2.7 s.

## The livelock, a third time

After 107, a leader waited for the checks that it had *begun* in good time. A peer that forwards forgeries before the term fills all three jobs, so
no honest request's check begins until the term is over. And a leader that waits takes that time out of the next term, which then has no "in good time" at all.

A member's first check now counts from when its requests came, and a term that was left no time still waits for what came in its first 25 ms. That is at most one
round of the fair queue, and changes nothing where every member has a turn early in the term. If the wait outlasts the turn, the view fails and the timeouts back off.

**Left, and only argued.** Checked requests are proposed in order. Where a term has room for only four blocks, a member that forwards valid requests early can fill them.

## Three smaller ones

- A node sends its whole window whenever the leader that it expects changes, and a leader changes that by saying that it cannot lead, and then that it can.
  A node now returns to a leader that it had passed over at most twice a second.
- Blocks of the next view were checked on arrival, and needed no real parent. Sixteen full ones cost a validator two seconds. They now wait for their view, which
  costs an honest leader nothing, since the certificate that opens a view is in its first header or is sent ahead of it. A unit test had used such a block as its
  example of one without a QC, and now enters that view first. A leader can still leave eight checks running when its own view ends.
- A ping's number is now random, and is good for one pong from a peer that was sent it. A peer could also have slowed a state sync to a fifth with
  pongs that nobody had asked for. A member that rents a machine at every site is still near to all, and truly so.

## Relays: assessed, and not fixed

31 equal validators, of which the ten Byzantine ones are the quickest, with every block erasure-coded. One run of 120 transfers in the simulator, in ms.

| Byzantine relays pass shards to | p50 | Longest | Fetches |
|---|---|---|---|
| Everyone | 220 | 307 | 0 |
| Nobody | 260 | 340 | 0 |
| The next two leaders only | 452 | 642 | 1,962 |

So the record defeats silent relays, and not those that play for it. Nearness is not needed. Relays are drawn from the latest QC's signers, of whom a quick third of the
stake is half. The record cannot be mended, because it is one observer's, and a relay chooses whom to serve. The cure would be for a leader whose blocks are being
fetched to draw from every live seat, with as many shards as seats. The cost is latency and not progress, so it is left. It was not measured under load, where
the limit on serving blocks would also bind.

## What held

- **False answers to the roll call.** A leader checks the answers that it has heard in a fixed order, and 48 false ones outlasted every term. But validators forward the true
  ones after the grace, and those are checked before a term begins. The close came 3.7 s after the roll call opened.
- **By reading only:** blocks taken on their QCs, payloads carried over a close, confirmations, the window's allowance for lag, and the fix for idle terms. Where idle and
  loaded terms alternate, a leader that shows headers to only some could make them disagree on the median, and so cost a distant leader a timeout.
