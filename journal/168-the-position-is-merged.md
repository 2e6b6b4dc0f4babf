# 168. G7: the command read from before a position that it had shown

**How it showed.** With one stale endpoint, reads went back while other commands ran, after a follower had printed an entry, and after any
renewal of trust.

**Cause.** `epochal.seen` was emptied and then written, with no lock, and only when a command returned. One that could not be parsed counted
as 0. A renewal deleted it.

**Fix.** `seen.rs` owns the file. It is merged under a lock, replaced by a rename and synced, before anything is printed. A read fails if it
cannot be read or written, but a payment does not. A renewal keeps it if the old trust held the new one's latest checkpoint, and otherwise
cuts it back to that checkpoint. The SDKs keep their position in memory, and never had the fault.

**Tests.** `going_back.rs`.

**Cost.** Two syncs for each command, or page of a follower, that sees a new position. The file also holds an epoch.
