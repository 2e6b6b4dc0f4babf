# 2741. A statement's memory follows its answer, entries share one proof, and a feed waits at the node

It goes on from [1581](1581-history-read-ahead.md).

## A short statement of a long past

A statement of three lines took up to 12 s and 350 MiB. The ledger proves an account's present balance and its count of lines, and nothing else. So the SDK read every line from its mark until now, kept them all at 160 bytes each, and cut the period out afterwards.

| What is read | Why | Now |
|---|---|---|
| Lines after the period | Only they lead from the proved balance back to the period's | They are summed as they come |
| Lines before it | Only the count showed that none in the period was left out | The owner's feed shows that too. Its bare items are read in their place, if they are fewer than four times those lines |
| The period's own | | The first 20,000 are kept. For the rest, the first reading notes a proved count and balance for each page, and a page is read again when it is wanted |

The command `statement` read three lines of an account that has 600,000 others, in batches of 1,024. Both releases asked the same new node, three times each in turn, on a busy Xeon.

| | 486dc0ef | Now |
|---|---|---|
| The others come before, with `--since` | 2.8, 2.9 and 3.1 s, in 193 MiB | **0.03, 0.02 and 0.03 s, in 19 MiB** |
| They come after, with `--until` | 3.0, 3.0 and 2.9 s, in 285 MiB | **0.25, 0.31 and 0.27 s, in 21 MiB** |

So lines that come in batches are read at two million a second.

**Time still follows the lines since the period, and that is a miss.** Two ways round it were rejected on paper.

- A block's effects have the account's balance, and a certified hash covers them. But that hash is a chain, so a proof takes every later block of the epoch, and a node has no effects for entries that it fetched.
- A mark could carry a balance, and the feed would then prove a period forwards. But marks are three numbers in released programs, and a mark of another account would give false balances where today it fails.

A commitment to each account's history in the state would do it, at two more hashes for each posting on the executor.

## One proof for a page

A line was a receipt of 1.1 KB. A page is now its entries, and the hashes that cover the leaves between them, which is about 190 bytes an entry in a dense feed. The node reads the page on several threads, past the replica. A reader's first page keeps the old form, which is as quick for a few lines.

These are thousands a second from `history_speed`, with 600,000 single transfers and one validator with `threads = 8`. The runs alternated on a busy Xeon, without link-time optimisation. Both nodes were read by the new SDK, which falls back on receipts. The new index and the shared proof were not timed apart.

| | 3335fcb7's node | Now | Target |
|---|---|---|---|
| A feed that has every entry | 73, 74, 71 | **430, 398, 415** | 500 |
| A statement with a tenth of the log | 45, 46, 46 | **126, 126, 114** | 500 |
| With a hundredth | 21, 18, 17 | **44, 28, 33** | 500 |
| With a thousandth | 9, 8, 9 | **19, 14, 18** | 500 |
| A statement of six lines, in ms | 4.4, 6.8, 3.4 | 13.6, 4.5, 4.5 | No rise |

The feed takes the node and the client about 2 µs an entry each, and only one page is read ahead, so they overlap in part.

**A sparse statement misses the target of 500,000, and must.** The log keeps no hash below 32 entries, and a block is read and checked whole. So a line in ten costs the expanding and hashing of all ten, and a lone line costs a block. The profile of that has no peak: a quarter is the allocator.
Only a copy of each entry and its proof in the index would avoid it, at over ten times the index's size.

## A feed that waits

| Option | Verdict |
|---|---|
| A stream of pages | It needs its own failover, credit and JSON form, and a reader that is behind gains nothing |
| A call that only says that there is news | One more round trip |
| **`wait_ms` on the usual call** | Chosen. Old nodes ignore it, and the SDK then pauses by itself |

The SDK's usual call takes a long silence for a failure and asks another endpoint. So a wait goes straight to the endpoint that gave the last page, and any failure falls back on the usual call.

## A feed after a waiver

[D211](bugs/D211-no-statements-after-a-waiver.md): a feed is a chain of hashes, and the state has only its latest values. An index that never saw the lost items cannot go on across them, so it had no true hash for any later item either, and refused the feed for good.

The index now gets each feed's hashes with every block. So it proves the feed again from the client's first entry after the rebuild, whatever came before.

No node can prove the stretch between the gap and that entry. We thought of letting it begin a page wherever it could, but a liar could then hide sound entries behind a waiver. The feed is a function of the log and of the client's accounts, though, and both are proved. So the SDK reads that stretch from the log, after it has tried the other endpoints for a while.
A liar can force that, and it costs only time. A quiet client does not go on reading the log, since the feed's proved length shows that nothing has come.
