# 084. Certificates and blocks that are shown to some and not to others

**Problem.** [The search](063-an-adversary-that-searches.md) had left three stalls. One was [fixed](075-collectors.md#a-halt-that-the-search-found)
without review, and two, of over 18 s, were not understood. All three have the same setting. Byzantine validators give honest leaders no
votes, so those need every honest one. It is then enough to cost them a single vote in each view.

## The second stall was the first

Its adversary put each new QC into a timeout for a slow voter, who then had no reason to vote. The fix for collectors covers QCs that come
inside other messages too. Of 24 seeds, 8 ran into the bound before that fix, and the longest wait after it was 3.1 s.

## What reading that fix found

The fix is a case of a rule: a validator that acts on a certificate in a way that costs a leader its vote must send that leader the
certificate. Entering a view is another such act. A Byzantine leader can show the QC of its `last` block to one validator, which then
times out in the next view before that has begun for the others. A TC can be used in the same way. Only pings made up for it, every 400 ms.
So a validator now sends each view's leader the certificate that opened it, as in HotStuff. That is one small message for each seat and view.

We looked at the rest of the design and found nothing that costs more than a view. QCs that wait for the end of a turn cannot be crowded out,
since none is dropped and a forgery costs its sender a ban. A commit certificate that is shown to one validator costs a confirmation, which
is never needed.

## The third stall was censorship without end

The network never stopped committing. The Byzantine leader sent its blocks to a bare quorum, and nothing to one slow validator. That validator
learned what it had missed only when the view changed, and then:

| | Time, with a round trip of 90 ms |
|---|---|
| Replayed up to the commit that the first timeout showed it | 90 ms |
| Waited for the next commit's block to come by itself, asked a silent peer, and then another | 340 ms |
| Waited for the high QC's block to come by itself, and asked | 220 ms |

By then the honest leader had been timed out. The validator declined its own turn while it replayed, and soon the Byzantine leader had
another. Its clients' transfers waited until the order of leaders happened to put enough honest ones in a row.

The longest wait in seconds, as a range over six or seven seeds, with epochs that never end. The attacker's own turn takes two.

| The validator's round trip | 90 ms | 210 ms | 310 ms | 510 ms |
|---|---|---|---|---|
| **1. No waiting for a block that was evidently withheld** | 2.8 | 6.5-6.7 | 10.3 to over 18 | |
| 1, and peers answer its repeated timeouts with their high QC | 2.6-2.9 | 7.9-12.8 | 10.7 to over 18 | |
| Both, and three waits for a view's first QC | 2.6-2.8 | 3.3 | 4.4-6.7 | 9.0-14.6 |
| **1, and three waits for a view's first QC** | 2.7-2.8 | 3.5 | 4.4-7.2 | 5.6-6.1 |

The strategy as it was found has epochs of 3 s, which let the attacker lead twice in a row. It took 16.9 s or more in 22 of 24 seeds, and now takes 5.4 to 6.5.

The longer wait applies only once the leader has proposed. A dead leader is still found by pings, and a Byzantine one could already use its
whole turn by making one QC now and then.

**Wrong guess.** That the validator had to be kept near the head during the attacker's term. It was built in 5bb61ec, and removed in 77fd5bd. No test could tell that it was there, and a distant
validator was then usually in the middle of one replay when it needed to begin another.

## The back-off should have ended it

However slow the validator, timeouts should have grown until honest leaders succeeded. They did not, because every commit took half a view off
the back-off, and the Byzantine leader committed hundreds of times in each term. With tiny timers one transfer waited for the whole minute of a
test. Now a view's commits undo at most what one failed view adds. Byzantine validators lead less than a third of the views, so they can neither
hold the back-off down nor drive it up. The price is that the largest back-off takes five good views to undo, and not ten commits.

**Left.** A handover resets the back-off, so epochs of a few seconds would still allow this against a validator that is very far away.

## Servers that are near and silent

The next search found a replay that asked four silent members in a row, and waited 2.5, 3.2, 4.0 and 5.0 s for them. It asked the quickest peer,
and Byzantine ones can always seem nearer. Each cost only one wait, but a committee of 150 may have fifty of them.

| Option | |
|---|---|
| Ask twice as many peers after each silence | A sure bound, but a node whose own link is the bottleneck would ask for each page many times. Not built |
| **After one wait, draw by stake among those who have not kept us waiting** | Each draw is honest with odds of over a half, even counting observers |

The wait also no longer includes the QC latency, which Byzantine leaders can raise. Over 40 seeds of that strategy the median of the longest waits
went from 13.9 to 5.1 s, and the worst from 18.4 to 8.9.

The search after that broke no bound, but its two best strategies came near, and both slowed the fetching of blocks in the same way. They raised
the QC latency to seconds, which was the wait for each server, and silent voters were asked first. So voters too are now drawn by stake after the first,
and a block of which nothing has come is allowed 100 ms of that latency, doubled at each attempt. Over 30 seeds of the worse one, the median went from 7.2 to
5.1 s and the worst from 20.2 to 14.4. What remains is Byzantine leaders' own turns, and the luck of the draws.

## After terms were shortened

A third search found a replay that drew three silent members in a row, and waited eight round trips for each though it wanted a few dozen entries.
That wait now goes by the number of entries, and all of a member's observers count in the draw as one light seat.

Terms of 250 ms landed meanwhile. With them one of that search's best strategies, which had stayed within the bound, broke it in 17 of 24 seeds. Byzantine
relays dropped their shards. Voters waited one QC latency for those before they fetched the block, and that wait is part of the QC latency, so rounds grew
to a second. A term then had about four small blocks. The leader checks requests four blocks ahead and proposes them in that order, so
members that flooded it before its term filled them all.

| The longest wait in seconds, median and worst of 18 to 24 seeds | Silent relays | Deaf members that flood |
|---|---|---|
| Before | at the bound of 22.8 | 18.5, and the bound |
| A silence is allowed 100 ms of the QC latency, for shards too | 5.1, 6.2 | 14.1, 18.3 |
| And while blocks are shrunk, the leader checks only one ahead | 3.8, 4.9 | 4.5, 14.5 |
