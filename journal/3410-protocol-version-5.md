# 3410. What changed after 0.4.0 goes in protocol version 5

## The problem

50ad08cc was written as if protocol version 4 were unreleased, and then its parent, 2f0f3bd6, became release 0.4.0. Reading the difference between the two showed what a network of 0.4.0 would have met.

| What had changed in place | What it would have done | Now |
|---|---|---|
| The directory's digest had one more byte once any member stood removed | Old and new nodes part at that block, and an old log does not replay | The old digest, until a scheme is set |
| A directory page with removed members had more bytes | No old client reads it, and no new client reads an old node's | The old bytes, until a scheme is set |
| A revoked allowance's note lasted three days longer | The roots part at the first revocation | Version 5 |
| The operator could cap an account's owner | An old node refuses what a new one carries out | Version 5 |
| Two operations and six motions of the scheme | An old node cannot parse the block | Version 5 |
| A vote could leave its branch on a higher justify | Nothing that an old node can see | Version 5 |
| A view's budget went on growing for a while after an objection | Old voters refuse a new leader's blocks | Version 5 |
| A node waited for others' complaints before it timed out | Old nodes send none | Version 5 |
| A newcomer recorded a close with a digest of zeros | After a rollback, 0.4.0 takes that for a checkpoint that it signed | Version 5 |
| Shards could carry a plan of relays | An old node drops the link | Version 5, and wire 10 |
| `Condition`, packed chunks, and a grievance whose number was used again | An old node drops the link, or cannot sync | Wire 10. Wire 9 gets none, plain pages, and `TimedOut` |
| The gateway stored runs of events and a tree of references, as format 3 | 0.4.0 opens the store, and fails on its events | Format 4 |

These changed and needed nothing. New fields of the ledger's header and of a hold's slot are zeros under version 4. An export has new fields only if a scheme was set, and 0.4.0 refuses unknown ones. A standby key is now always masked, in a form that 0.4.0 reads. The node's log, state, index and archive, the outbox, the trust file and the key file have the bytes that they had.

## Options

- **Leave the rule of voting ungated.** The old rule is a special case of the new one, so the proof of safety covers a mixed committee. It would have saved about forty lines. But a release promises to change no rule, so the old rule and its objection `MissedBlocks` are back for version 4.
- **Only switch the complaints off for version 4.** That was the first attempt. A node then behaved as in a committee of over 256 seats, and objected only once its patience was spent. The simulator showed a censor holding a transfer for 1.32 s, where 0.4.0 had passed a limit of 1.3 s. So under version 4 a node objects at once, as it did.
- **Keep wire 8.** Only 0.4.0 must upgrade one bank at a time, so it went.

## How it is known

- 0.4.0's own generator of random histories was run under version 4. Five histories, with 239 pairs of an operation and its outcome, are kept as a test (`old_roots/version_4.rs`). Sixty more, of 400 blocks each, were replayed once. All give the same three roots after every block.
- `wire-9.txt` is the file of 2f0f3bd6, unchanged.
- The real programs of 0.4.0 made `release-0.4.0.tar.xz`, which `gateway::last_release` opens.
- `release/upgrade` passed from 2f0f3bd6. Without `--banks`, the longest gap between receipts was 331 ms at 2,000 transfers a second, on four busy cores and with a new binary that was not a release build. With `--banks`, 10,382 keys each paid once, and the longest pause was 2.0 s. It now also has a removed member, and a key file that the old release began. Both were run again later, beside other work: the longest gap was then 799 ms, and the longest pause 1.4 s.

A simulated network can now begin under version 4, and three scenarios do. All of `staying` was also run that way once. Two failed, each because a lone node objected, which is what version 5 ends. Random seeds under version 4 all passed. The simulator cannot mix releases, so only the rehearsals cover that.
