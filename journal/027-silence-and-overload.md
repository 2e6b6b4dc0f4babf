# 027. Silence, and overload

## Silent drops

**Problem.** Four validators on a very slow disk left nine transfers with no answer of any kind, against promise 5.

**Reproduced** with the disk made slow on purpose: every read took 1.5 ms and every sync 20 ms, one at a time, under 4
validators with 640 MB of state, 16 MiB of cache and 3,000 uniform transfers a second. Nothing committed for half a minute.
When the run outlasted that, every transfer had heard something by the end. When it ended within it, the checker named
29,989 silent drops.

**Cause.** Blocks are executed on the replica's thread, page misses and all, and so was the four-second "retry". A node
that was waiting for its disk said nothing, and neither did one whose read lane was stuck. Two faults in the Rust SDK could
each hide a "retry" as well. Which of the three made the first nine is not known.

- A call that waited on three validators dropped all three to try a fourth, before any could have answered.
- A request that the SDK held back after a "busy" was reported as unanswered, unless another "busy" came after it.

**Choice.** Callers wait on the API's threads, which tell them to retry after five seconds whatever the replica is doing.
The call keeps its slots until the replica has dealt with it, so retries cannot pile up without bound. The same move takes
the table of callers, and a wake-up for each reply, off the replica's thread. The SDK keeps its earliest attempt for six
seconds, and remembers for each request whether it was held back. The Python SDK waits 15 s for each attempt and holds
nothing back, so it needed no change.

**Checked** with reads of 6 ms, so that the stall outlasts the run: 14,290 silent drops before, and none after. The checker
reports the stall itself in both, and rightly. A large block can still hold the replica's thread for as long as its pages take.

## Overload

**Problem.** Three times the best rate, with resends and reads on top, was worse than [journal 025](025-terms-and-overload.md)
knew. Ten validators on eight busy cores fell to about 500 transfers a second, stayed there for half a minute after the
overload had ended, and took 937 MiB. The API's threads and the clients had 63% of the samples in a profile, and the read
lane 5%.

**Wrong guess.** That the look-up on disk was the cause. It was one of six, and most were in the SDK.

| What fed on itself | Now |
|---|---|
| Every waiting call woke ten times a second, to see whether to try another validator | In a queue it rests for half of its wait so far, and at least a second |
| Reads and resends went to another validator after 500 ms, each on a new connection | Resends wait as submissions do. Reads give a busy validator 3 s |
| Each receipt let two requests leave, so one was refused for each that settled | After a "busy", one more leaves for every twelve receipts |
| A resend got its receipt while the first call still queued, to be sent later and looked up on disk | The first call ends with it |
| A request that came through two nodes went into blocks twice, and everyone checked both | A leader takes it once. A node that holds it checks no second copy |
| A look-up parsed every request of every block in a commit | It reads one block, and parses the few that the proof needs |

Also, a congested node refused everything until its queue had drained. It now keeps a second's worth. These went in
together, so their shares are not known.

**Measured** with 50 validators that shared 32 cores with the clients, 74,253 offered for 10 s, and the storm. One run each, the
second on a noisier host and before the fourth and the fifth of those changes:

| | Settled a second meanwhile | Backlog cleared after | Retries | The clients' cores | Largest, MiB |
|---|---|---|---|---|---|
| Before | 8,352 | 57 s | 1,172,822 | 6.8 | 186 |
| After | 9,128 | 40 s | 307,200 | 1.9 | 158 |

So the backlog no longer feeds itself, but the rate during the overload hardly moved. The clients were also 0.6 s late in
sending. `bench/overload` now gives them cores of their own, and the figures for all of the
changes are from that: 46 to 62% of the best five seconds, against a target of 80%. There is no figure for the old code on those terms.

**What was left.** In the overload the validators' cores went 58% to the workers, which check signatures, 17% to the replica's
thread, 13% to the API, and 2% to the read lane. So look-ups no longer matter, and shedding every read and resend would not
reach the target. The first five seconds settle about half of what later ones do, probably because a node refuses nothing
until its queue has waited a second.

## Refusing sooner

**Problem.** That second was counted from the front of the requests not yet forwarded, and each node may forward 1,024 or more.
Among 50 validators that is over two seconds of its share, so it took in several seconds' worth before it refused any.

**Options**, one 10 s overload each, with 14 validators on six cores and the portable verifier:

| | Offered | Settled a second | Unchanged |
|---|---|---|---|
| Blocks of 128 KiB, for a shorter pipeline | 30,000 | 12,466 | 13,652 |
| Hold a second's worth at the recent rate, from the first moment | 30,000 | 13,113 | 13,652 |
| A fixed 1,280 at each node | 51,000 | 16,364 | 13,583 |
| The same with no storm, as a bound on what shedding reads and resends could gain | 51,000 | 18,955 | |

**Built** (721592a). A fixed number suits one size and speed of network. So a node lets as many wait
for a block as it has lately had placed in half a second and two rounds, with a floor. It refuses only once that has been exceeded
for a quarter of a second and a round, never while nothing is being placed, and never a client with a small share.

**Measured** against the commit before, in turn, with 20 validators on eight cores that settled 21,020 when offered 22,000 steadily:

| | Before | After |
|---|---|---|
| Settled a second, of 57,000 offered with the storm | 12,566, 12,689, 13,575 | 13,068, 13,940, 17,715 |
| Largest, MiB | 150, 125, 126 | 116, 118, 121 |
| p99 at 3,000 a second, ms | 59, 53 | 61, 57 |
| Longest wait in a burst from 1,500 to 14,000, ms | 932, 628 | 640, 792 |
| Longest wait in `faults-20`, ms | 3,348 | 3,342 |

The gain is real but modest, and the runs vary as much. With 50 validators it is 15,036 to 15,907 against 12,581 to 13,277, with
other changes in between.

**It lost, and was taken out** (9049e14). On 150 validators, in a burst of 80,000 a second that the network can absorb, the longest
wait was 12.8 and 31.6 s with it. Without it, on the same two seeds, it was 1.9 and 2.2 s. We take it that the largest clients are
refused as the burst begins, and that their retries then lose to their own new requests. Waits matter more than the rate under
an overload.

**What is left.** In a trace, each change of leader left the processors short of work for a few tenths of a second. Reads and
resends do not yield to settling, refusals are still made on the replica's thread, and the retry-after is still 200 ms. None of
those was tried. Memory creeps under a steady load too, from 86 to 100 MiB in the last 50 s of a minute, but twice as fast in
an overload, and what grows is still not known.

## Slow leaders in a row

In the simulator, with 12 equal seats and the real timers, one, two and three `slow` liars who lead one after another made
longest waits of 0.46, 0.88 and 1.3 s. A leader that slows down by degrees keeps its turn for over 3 s, though, and nothing
carries over from one turn to the next, so two of those must pass 5 s. That was not run, and is not fixed: the overtime that they
take is what an honest leader needs when processors are short, and voters cannot tell the two apart.
