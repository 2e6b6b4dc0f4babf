# 1581. A reader expands only what it needs of a block, and asks for its next page ahead

**Problem.** Statements, feeds and scattered receipts missed their targets by 5 to 50 times ([1421](1421-reading-history.md)). They now gain 1.3 to 1.8 times, and **still miss them**. No format changed.

These are thousands a second from `history_speed`, with 600,000 transfers, in three alternating runs on six cores of a busy machine.

| | Before (48c3d0d4) | The node's changes | And the SDK's | Target |
|---|---|---|---|---|
| Statement, a tenth of the log | 44, 39, 50 | 52, 53, 52 | **62, 67, 62** | 200 |
| Statement, a thousandth | 5.5, 6.5, 6.7 | 12.5, 14.6, 10.5 | 8.2, 9.3, 8.1 | 200 |
| Feed | 70, 69, 73 | 82, 70, 71 | **122, 127, 95** | 300 |
| Receipts in order | 19, 26, 25 | 27, 20, 20 | 23, 29, 18 | 30 |
| Receipts at random | 5.5, 5.4, 5.6 | 12.4, 9.7, 10.5 | **9.6, 10.9, 8.4** | 30 |
| The node's processor time for all, s | 13.4, 13.2, 12.6 | 8.7, 10.6, 10.4 | 10.0, 9.4, 10.6 | |

## The node

Its three changes were not timed apart. Each share is of the node's profile before.

- **A block is skimmed, and expanded 32 requests at a time** (11%). A request is a delta of an earlier one, so each byte is traced back through the bitmaps. Whole blocks are expanded by the same scanner.
- **A receipt is sought near where its sequence should be** (6%). A scattered batch had scanned all of its client's requests.
- **The 32 entries under a stored node are hashed together**, by the ledger's SIMD code (9%).

## The SDK

- **The next page is asked for before this one is verified**, and this one is then verified on another thread. A page that is older than what the client has seen meanwhile is thrown away. That reader then stops reading ahead, or a busy client would make the node prove every page twice.
  So a client that pays while it catches up gains nothing by this.
- **A thread remembers the last 512 nodes that it hashed.** The client's time in hashing and proofs fell from about 2.9 to 1.3 s, in one profile of each.

**A wrong step.** At first every large page went to another thread. The quiet account's statement ends on its first large page, and lost a third, as the table shows. Now a page goes there only while another is being fetched.
On a busier machine the final SDK then gave 7.5 and 8.7, and the old one 7.7.

## What is left

A lone line must still read and checksum its whole block. Every line is still 1.1 KB that both ends allocate, encode and free, and neither profile has a peak.
One proof for a page would need a new format in three SDKs. More threads for one credential would come from the validator's processors. We built neither.
