# 615. BUG: a leader reads and decodes all that is forwarded to it

This is the stuffing of [K20](199-a-crowd-on-eight-cores.md). The work now has a bound. On a host with nothing to spare, what is within that bound still holds transfers for too long.

**How it showed.** Under `stuff+censor`, transfers waited for 7 s against a limit of 5, and one honest node received 686 MB in half a minute.

**Cause.** A link's credit came back as soon as its message was in the leader's queue, and that queue dropped what it could not hold. So a member could have requests read, decoded and checked as fast as its link carried them.
They also counted as a backlog, which made every term long, the censors' too.

**Fix.** Each sender has a token bucket at each recipient (`mempool/allowance.rs`, and [the protocol](../docs/internals/protocol.md#admission-and-spreading)). Time refills it slowly, and the recipient's own blocks by four times their size.
While a sender is overdrawn, its member's unchecked requests are dropped, and its link gets no credit back for them, so it is soon not read. An honest sender keeps within a smaller bucket of its own, so its votes are never held up.
Every simulation on finite hardware now fails if an honest node's link is.

| | Before | After |
|---|---|---|
| `bench/liars/run` on eight shared cores: what an honest node received, mean and most, in one run | 279 and 686 MB | 93 and 127 MB |
| The most memory of an honest node, in that run | 202 MiB | 100 MiB |
| The longest wait, with a load average of 70 to 90 beside it | 4.6, 4.3 and 4.9 s | 2.8 and 4.9 s |
| The same events in the simulator, with `--cpu-percent 300`, in three seeds | 9.3, 8.2 and 12.4 s | 4.4, 2.8 and 3.4 s |

In both real runs with the fix, every wait of over a second began in the first five seconds, while the liars spent their first buckets. After that, their own votes and blocks queue behind their flood, and their views are given up.

**Not taken.** Backpressure while a member's part of the queue is full bounds little, since an idle leader checks and skips junk as fast as it comes. A bucket at the recipient alone holds up an honest node that sends its window again and again
in an outage. A bucket of 4 MiB left waits of 7.5 s in the simulator.

**Tests.** In `load`: `a_leader_reads_little_of_what_it_has_no_use_for`, in which ingress was 3.4% busy and is 0.8%, and `censors_that_stuff_the_leaders_of_twenty_validators_hold_no_transfer_for_five_seconds`, with 6.0 s and now 3.1.
`a_node_with_a_backlog_keeps_within_its_allowance_through_an_outage` fails without the sender's bucket. `held_links` tests the node's own driver.

**Cost.** A node can send a new leader only 1 MiB, about 9,000 transfers, before it sees that leader's first payload. One client with 60,000 a second across 150 ms had the same latencies as before; higher rates at a distance were not measured.
A node that sees no blocks forwards 64 KiB/s to each leader, and an observer its part of that. A node that restarts several times in an outage, each time with a megabyte to forward, can overdraw, and its link to that leader then waits for 4 s for each MiB too many.
No format changed.

## Was it worse at 001e5dd than at 2c17eeb?

No cause was found, and the simulator shows no difference. With the events of `bench/liars/run`, the peer threads did the same work at both commits, and the median waits were the same. These are the longest waits, in seconds:

| `--cpu-percent` | 2c17eeb | 001e5dd |
|---|---|---|
| 200 | 6.9, 4.8, 6.7, 5.2, 8.7, 5.9 | 4.5, 5.1, 6.3, 6.2, 3.9, 7.7 |
| 300 | 12.3, 7.4, 13.5, 5.6, 5.9, 11.8 | 7.8, 9.9, 6.6, 10.3, 6.9, 8.4 |

Seeds differ from one another by more than the 3 s that were seen, and real runs from before 2c17eeb had taken 6.4 and 6.5 s. So chance is the likeliest cause. The two commits were not run again on real nodes, and a cause in the node's shell or the SDK's transport would not show here.

## Still open

- `load::censors_that_stuff_the_leaders_hold_no_transfer_for_five_seconds_on_a_slower_host` had 13.3 s, has 9, and is still expected to fail. Censors alone keep that host's cores 99.8% busy, and with no flood at all, censors that also drop their clients' requests hold a transfer for 3.9 to 5.6 s there.
  With a bucket of 512 KiB, and the liars' own sending free of charge, six seeds still had 4.1 to 10.5 s.
- Only forwarded requests are counted. A flood of other large messages, such as blocks that nobody asked for, is still read and decoded as fast as the threads for peers can. It makes no backlog. [Journal 733](733-useless-blocks-are-read-without-limit.md) has the figures.
- Liars that keep within their buckets, or that forward valid requests, may still keep terms long. [Journal 865](865-what-the-allowance-left-untested.md) has a test of that, and of restarts.
