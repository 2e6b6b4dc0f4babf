# 012. The ledger: windows, a copy-on-write registry, and what the design left open

**Problem.** A transfer should cost well under a microsecond before the state tree, with a million clients that each have
a window of 2^19 sequences. Members must be cheap to read, to roll back, and to change 150 times in one roll call. And a
copy of the state must be all that a newcomer needs.

**Windows.** A bitmap for every client is 64 KiB each, or 64 GiB for a million; that is arithmetic, and it was not built.
Chosen: a floor and 64 bits in the client's own record, and a ring that is borrowed only while a gap is wider than that.

`cargo run --release -p epochal-ledger --example transfer_cost` at 9fcfdd0: one core of a busy 32-core Xeon, blocks of
2,000 requests of one transfer each, execution and commit, three runs. Sixteen accounts are one leaf of the state tree, so
the first two rows are the rules, the entry's hash and the log tree alone.

| Accounts | Clients | Sequences | µs a request | Effects, bytes a request |
|---|---|---|---|---|
| 16 | 4 | in order | 0.75, 0.81, 0.79 | under 0.1 |
| 16 | 4 | each block reversed, so always in a ring | 0.82, 0.90, 0.82 | under 0.1 |
| 1,000,000 | 2,000 | in order | 2.25, 2.42, 2.26 | 9.0 |
| 1,000,000 | 1,000,000 | in order | 4.00, 4.21, 3.85 | 10.7 |

So the inline bits buy space and not time: a ring that is in the cache costs about a tenth more. 0.8 µs is under the
microsecond, but not well under it. The last row outgrows the example's 64 MiB cache.

**Members.** They are kept decoded, each behind its own reference count, and every tentative block has its own version of
the list. Rolling back drops a version. At a block's end only members whose pointer changed are encoded and compared, so
an answer changes at most 20 words of the state (a test holds it to that), whatever the size of the committee.

**Choices where the design was silent.** `docs/reference/ledger.md` has the rules.

- Leaves and cuts are judged one at a time. All-or-none would let one large leaver hold up every small one.
- Evidence needs the keys of past epochs. One 32-byte record for each seat of each epoch is 1.75 MB a year at 150 seats and
  daily epochs, so nothing is pruned. The fingerprint is of both halves, so a copied half blames only the copier.
- A motion has no number to spend, so the digest of every motion carried out is kept. Forgetting it with the approvals
  would let late approvals carry it out again. A removal's digest includes the epoch in which the absence began.
- A called newcomer's node key changes only at the close, like a sitting member's. Otherwise its answer could turn
  unloggable while others wait for it before they say `close`.

**Wrong guess.** The count of accounts was put in the header. But genesis streams its pages in order and reads imported
accounts once, so the header is written before the count is known. It is now found by a search when the ledger opens.

**Do the tests bite?** Of ten faults put in by hand, eight were caught. The two that were not, a spare ring that kept its
link and a returning member whose old word on the history still counted, now have tests that catch them.
