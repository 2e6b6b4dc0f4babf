# 038. Why starved validators stalled

**Problem.** [Journal 030](030-terms-and-failed-leaders.md) left stalls of 17 to 23 s when validators get almost no processor.
To bring them back, seven validators at `nice` 10 and the clients share two cores with twelve busy loops, for 25 s after a lost quorum:

```
printf 'at_ms,action,validators,value\n3000,pause,0 1 2,\n5000,resume,0 1 2,\n' > pause.csv
taskset -c 0,1 bench/slow --out DIR --loops 12 --after 5 --events pause.csv \
    --validators 7 --rate 10000 --accounts 100000 --seconds 32
```

At 1,000 and 3,000 a second the longest gap in ten runs was 5.6 s, so the size of the backlog matters.

**Cause.** Every change of leader sent the new one 32,000 requests, though after failed views its blocks hold about a hundred. Votes
travel on the same links. In one trace the leader took 5 s to reach the votes on its empty first block, and by then everyone had timed out
and sent the same requests to the next. Backing off cannot outrun that for long, and it was slow to start and undone by any commit.

**Wrong guess.** That it was the back-off. We tried three things before we found the cause, and none was enough.

The longest gap in receipts, in seconds, in every run. The machine was busy with other work, and all but the last row also traced every block.

| | |
|---|---|
| Before (361339e) | 1.2, 2.3, 5.6, 7.2, 7.4, 15.2 |
| A block's check passes other jobs | 10.0, 20.1, 22.2 |
| A node allows for the mean of its own delays, without and with that | 2.5, 20.9, 27.5 and 1.9, 2.4, 12.4 |
| It allows for their recent peak, without and with that | 1.4, 3.4, 3.6 and 2.9, 3.7, 7.6, 9.3, 12.1, 20.3 |
| A back-off that starts sooner and ends by degrees, without and with that | 2.0, 7.7, 17.6 and 7.0, 12.9, 26.9 |
| All three | 1.9, 2.9, 13.1 |
| That back-off, and less is forwarded | 2.8, 4.3, 6.9 |
| The same, with a node's own delay | 3.1, 4.2, 4.8 |
| All four | 1.4, 1.5, 2.0 |
| All four, as in bd08a54 | 1.5, 1.8, 2.1, 2.5, 2.7, 3.0, 3.2, 3.3, 3.3, 5.0, 5.1, 8.1 |

**Choice.** All four. With so few runs, only the gain from forwarding less is beyond doubt: no gap of 10 s in 21 runs with it, and
12 in 33 without.

- What a node forwards shrinks and grows with the blocks (`consensus/portion.rs`).
- A view counts towards the back-off for the time that it took to leave as well, since that takes no leader. An outage counts for no more
  than four views. A commit takes back half a view, where it took back all.
- A node that has waited for its own thread or disk gives the leader five times as long (`replica/lag.rs`). That also stands in for the
  overtime which a leader [can no longer earn](037-slow-leaders.md) with slow rounds.
- Checks of blocks go ahead of checks of new requests, whose queue was seconds long.

**Not cured.** So starved, the network settles 200 to 5,000 transfers in 24 s, and the rest wait until the loops end. The price of the
third change is that for up to 12 s after a hiccup which most validators share, a leader that falls silent is waited for longer, by up to 6 s.
[The audit](020-the-audit.md#the-fourth-check-after-ages-redo-in-memory-and-slow-leaders) found that a censor gained more still, and that is now capped.
