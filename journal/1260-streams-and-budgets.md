# 1260. A stream and a budget for each class of traffic

Supersedes the allowances of [615](615-a-leader-reads-all-that-is-forwarded.md) and [860](860-a-link-that-stood-still.md), and closes the part of K20 in [733](733-useless-blocks-are-read-without-limit.md) and [864](864-a-bucket-for-all-messages.md).

**The problem.** Votes, blocks and forwarded requests shared one queue on one link. The only way to read less of a peer was to stop reading its link, votes included.
So a bound was tolerable only if no honest sender could ever meet it. For requests that took a second bucket at the sender, a third kept by the time of the last pong, and rules for pauses,
leaping clocks and observers. For blocks it could not be done at all, since a Byzantine leader can make an honest relay send useless shards.

## Connections or streams

| | A connection for each class | Streams on the one connection (chosen) |
|---|---|---|
| Descriptors and handshakes at 1,000 seats | 3,000, since every seat relays to every other and leads in its turn | 1,000, as before |
| If opened only when used | The first block or request to each peer waits for three round trips | Nothing to open |
| Order | Lost both ways | Only a more urgent class can pass |
| A vote and the requests that follow it | Two packets, and two system calls at the leader | One |
| A peer that cannot be dialled | Falls back to one queue | The same as any other |
| A lost packet | Holds up one class | Holds up all three, as before |

The first column was reasoned, and not built. Catching up keeps its second connection, for the sake of its own threads and congestion window. QUIC would also mend the last row, but needs UDP through banks' firewalls and proxies.
The `h2` and `yamux` libraries have credit, but neither lets one stream pass another, which is half of the purpose.

**Rules that assume an order.** A TC and the last commit go before a term's first block, a carried header before its shards, and a stand-in's claim before all that it sends. In each the earlier message is
in the most urgent class, so strict priority keeps them with no new rule. The allowance assumed that whatever follows a pong was sent after its ping, and is gone. In the other direction a QC may now pass its block, which it could already do by way of relays.

## The budget

A budget is paid when credit is given back, and not when a message is read. So a sender cannot be in debt by more than one message, nothing is dropped by the recipient, and a link that stood still needs no special case.
Dropping what an overdrawn sender forwards, as the allowance did, cannot be kept without the sender's bucket: an honest backlog would overdraw with each window, and lose each.

Without its bucket, an honest node fills its stream with copies in an outage. They would stand ahead of its new requests at every later term of that leader, and earn nothing, since none is placed. So the sender drops requests that have waited for half a second.

Payloads and requests began as one class, and had to be two. The first needs a large burst, for a relay that Byzantine leaders abuse and for a recipient that was paused. The second needs a small one, against stuffing.

## What it costs

- A link carries at most a window in each round trip: at 80 ms, 26 MB/s of requests and 52 MB/s of blocks. The second is what Linux's default socket buffers allow anyway. A new leader can be sent 2 MiB at once, where it was 1.
- A peer can leave a message unfinished on each stream, so it can hold 20 MiB of a node's memory, where it was 8.
- A grant is four bytes for every 128 KiB of credit, and may take a packet of its own.

**Tests.** In `budgets`, `a_validator_reads_few_blocks_that_it_has_no_use_for` now passes with its limit unchanged, and `a_relay_whose_payloads_are_slowed_still_votes_in_time` is the attack of 864.
Every run on finite hardware fails if an honest node's votes are held up. `p2p/link.rs` tests the node's own streams.
