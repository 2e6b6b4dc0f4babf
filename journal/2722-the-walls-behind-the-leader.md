# 2722. The walls behind a leader that stays

## The problem

Once the leader stays, four fixed things limit the rate.

- A leader had one proposal at a time at its cosigner. On shared machines that cycle took 30 to 50 ms ([1320](1320-what-holds-real-machines-back.md)), and a block holds 12,483 transfers, which makes 250,000 to 420,000 a second.
- The block size limit allowed 40 ms of the rate. Above 256 seats blocks are 80 ms apart, so the rate could never raise it, and stayed near 42,000.
- The largest block at the least pace gave 156,000 above 256 seats, and 890,000 at 150.
- Blocks were served at 16 MiB/s, 4 MiB of payloads were carried over a close, and all nodes together began with 32,768 requests at the leader.

The plan was to answer the first and the third with blocks of 6 MiB.

## What each change gains by itself

Each figure is one simulated run, on an early form of the leader that stays. Six validators are in three sites 80 ms apart, with `--cpu-percent 50 --link-mbit 2500 --long-haul-mbit 1000`, and the load jumps from 30,000 a second. None was run with 150 validators or on real links.

| Change | The jump is to | Thousands settled in each second, without; with | p99 in ms |
|---|---|---|---|
| Four proposals at the cosigner, which is 30 ms away | 450,000, at a pace of 14 ms | 72, 115; **209, 315** | 3,769; **1,368** |
| The limit allows three paces of the rate | 200,000, at a pace of 80 ms | 41, 44, 42; **136, 211, 197** | None settled in time; **405** |
| A block of the largest size does not wait for the pace | The same | 136, 211, 197; **158, 199, 196** | 405; **358** |
| A node may have twice what it had placed, until its queue stands | 450,000, at a pace of 14 ms | 347, 364; 349, 367 | 591; 561 |

The last row is the surge with every change. A second of 450,000 can settle at most about 375,000, since a transfer takes 170 ms. So the surge is followed within the first second. The second is short because a seat objected, and the leader changed.

The model `fences` already let a leader have several proposals in flight, so no rule of signing changed. A fence is now held back until both disks have its term, which replaces the rule that each proposal waits for the one before.
Our first version let a held fence be released after a vote of a later view, and six seeds of 200 caught that. It is no equivocation, but signatures should leave in order, so the end of a view now drops the fences that were not sent.

Blocks are now served at twice the rate at which they are made, and 200 ms of the rate is carried over a close, within the view's budget. Neither was timed alone.

## Blocks of 6 MiB lost

The trial set `MAX_PAYLOAD_BYTES` to 6 MiB, and `MAX_RELAY_BYTES` and `MAX_MESSAGE_BYTES` to 12. It kept a view's 32 MiB, the size of a job of signatures, and the streams' queues and windows. It had all the changes above.

| The jump is to 450,000 | Thousands settled, 2 MiB; 6 MiB | p99 in ms |
|---|---|---|
| At a pace of 14 ms | 349, 367; 303, 395 | **561**; 670 |
| The same with the distant cosigner | 209, 315; 209, 329 | 1,368; 1,372 |
| At a pace of 80 ms | **266, 380**; 161, 177 | **1,087**; twelve timeouts, and 38,559 unsettled |

A large block takes longer at every stage, and stages overlap only between blocks. The last row may also owe something to the streams, whose window is smaller than two such blocks. We did not trace it.

Larger blocks would also have cost safety margins. With the same limit on relaying, eight seats of a site cannot pass on such a block, and the leader would send it whole to everyone. So that limit must triple, and with it what a Byzantine leader can make each relay send.
One block's effects must fit in a message, so every peer could make a node hold three times as much too.

So the largest block stays at 2 MiB. What is left is the window of 16 blocks in one QC's latency: about 1,300,000 transfers a second at 150 ms, and 500,000 at 400 ms. A vast committee keeps fewer in flight, which gives about 375,000 in three sites. Those three figures are computed.
