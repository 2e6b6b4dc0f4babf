# 107. An attack on short terms, relays and slow nodes

**Problem.** [Short terms](090-short-terms.md), [the overlapped handover](089-overlapping-the-handover.md),
[slow nodes](103-staying-on-the-blocks.md) and [near relays](104-where-a-round-goes.md) had been tested only by those who wrote them. A reader who
had written none of it looked for what a Byzantine minority could do with each. No fork was found, and no way to have an unsigned request executed.

## One worthless request brought the livelock back

A leader that needs longer than a term to check a batch stays until its *first* batch is checked. But any peer chooses what that is, by forwarding one
request to each leader before its term. Each leader then handed over in good order with nothing placed. No view failed, so batches never shrank.
With 13 validators that took 4 µs a byte, nothing committed in 30 s. Without the worthless request the backlog took 4 s.

| Option | |
|---|---|
| Count only a batch that yields a valid request | A member can sign valid ones. Not built |
| Stay while more bytes are being checked than have been | Repeats cost nothing to check, so they could either fill the count or hold the leader. Not built |
| Finish every running check before the `last` block | Delays every handover under load. Not built |
| **Finish the checks that began over 25 ms before the term's end** | At most three jobs, and none where checks are quick |

**Wrong guess.** That any backlog would show it. A leader's own clients' requests join its first batch, so the backlog must be held by a node
that seldom leads.

## One leader set the length of every idle term

The usual round was a median over the last nine terms *in which a round was timed*. On an idle network honest terms time none, so all nine were
those of whoever put requests in its own blocks. One validator with slow rounds stretched every term from 250 to 840 ms. By writing false times it
could reach the limits, which are 1.4 s for a term and 1.6 s for the grace, and so hold the next client for three seconds.

| Option | |
|---|---|
| An order statistic by stake, as for [the ceiling](080-a-ceiling-on-a-turn.md) | Takes fifty terms to adapt in a committee of 150. Not built |
| An idle term repeats the present median | It would never fall while idle, and a restarted node would disagree. Not built |
| **An idle term counts as zero** | The first five terms of a new load are short |

## Nearness outranked a record of relaying

Relays were sorted by whether they had been seen relaying, and then again by nearness. So near peers that never relayed went ahead of distant ones
that did, and under a third of the stake took over a third of the relays, which is enough to make every voter fetch the block whole.
Nearness now only orders those with a record, and then those without.

**Left.** Any peer can seem near, since a ping's number is its time and can be guessed. Byzantine relays that serve only the next leaders also keep
their record. They then cost each block a fetch. A cure would be for a leader to stop favouring near relays while it is asked for its own blocks.

## Tests

- The scenario of requests that miss a close had been given endless terms after it read 524 ms against 520. The system was at fault, and
  [the later changes](104-where-a-round-goes.md) cured it: six times of closing gave 456 to 497. It has the default terms again, and four times of closing.
- A validator that is slow at signatures now has a scenario, and three planted bugs.
