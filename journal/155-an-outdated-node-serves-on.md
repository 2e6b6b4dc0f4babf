# 155. M11: a node that is too old goes on serving

**How it showed.** The version moved at the close at which a member with 30% left, while a small validator was down. The leaver had not upgraded. Its own share completed the checkpoint, so it never sent that share, and it exited, as it
did at each restart. The two that stayed were a quorum of the new committee, and waited for ever.

**Cause.** A node stopped as soon as it entered an epoch of a newer version, though it might be the only one with the checkpoint, or a leaver with the only copy of some history.

**Fix.** Such a node stays up, with the role `outdated`. It executes and signs nothing, and is not ready. It tells peers that are behind of its epoch, and answers requests for checkpoints, entries and the state. Sending the share before exiting would not do,
since that message can be lost.

**Tests.** `a_leaver_that_is_too_old_…` in `sim/tests/scenarios/handover.rs`, and `node/tests/node/upgrade.rs`.

**Cost.** Operators learn of it from `/ready`, the status and the log, and no longer from an exit. It cannot read the new ledger, so it lets in only those whom its old one names.
