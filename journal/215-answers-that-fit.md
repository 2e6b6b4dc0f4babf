# 215. E5: a statement, the status or a page of checkpoints outgrew a credential's memory

Also L3.

**How it showed.** With no shared memory left, a statement of 26 large batches, the status of 3,000 members, and eight checkpoints of the largest committee could never be sent.

**Cause.** A response is charged whole against the 2 MiB that a credential is sure of, and pages were cut by the wrong measure.

**Fix.** A page of a statement or a feed counts whole receipts and the lines that spell them out. A page of checkpoints is cut at 1 MiB. The status lists every member, so
each credential is also sure of room for one response of over 1.5 MiB.

**Test.** `large_pages.rs` and `growth.rs`.

**Cost.** Pages are shorter. Once the governors have admitted over 2,000 members, each credential can hold one status beyond `call_memory_mib`.
