# 560. V50: after a restart, an SDK read from before its own receipt

What [168](168-the-position-is-merged.md) and [362](362-a-note-of-the-position.md) left of G7: they fixed only the command.

**How it showed.** A service with a trust file got a receipt and restarted. It then asked for a balance with no least position, and so took one from before the payment
from an endpoint that lagged. So did a second process with the same trust file.

**Cause.** All three SDKs kept the position in memory alone.

**Fix.** A client that has a trust file shares the command's `epochal.seen`. Each read starts from what the file holds, and no answer is returned before the file has its ledger head.
Writes are a group commit, which callers wait for and streams do not. A position beyond the close of its epoch is disregarded, as in memory, and `trust renew` cuts back one of a rival
history. The file's code moved from the command to the Rust SDK. Its lock is now a record lock on `epochal.seen.lock`, the only kind that Java can take.

Python and Java do this whenever they have a trust file. A Rust client is never given one, so it takes the path with `keep_position_beside`. An outbox does not keep the position: a client
may read before it has opened one. The command still chooses when to save, since it must show a receipt even if it can only leave a note. The SDKs count notes, and leave none.

**Tests.** `restarts.rs`, `test_restarts.py` and `RestartTest`.

**Cost.** With a trust file, an answer under a new ledger head waits for one or two writes, of two syncs each (1.1 ms a write on one busy machine), however many receipts share them. Processes that share a file take turns, and one that is paused
while it holds the lock holds up the others. Each read lists the folder and reads the file (6 µs in Rust, in a small folder). If the folder cannot be written, every call that sees a new position ends as unknown, though a payment may have
settled. A program that goes on following a rival history after a renewal raised the file again, until [601](601-a-rival-undid-a-renewal.md). The file's format is unchanged, but a command from before this change takes another lock.
