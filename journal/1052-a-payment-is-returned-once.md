# 1052. A payment is returned once, with no rule in the ledger

**Problem.** `return P` took index 0 of a batch unasked, and so debited the wrong customer. No line showed its index, and refused rows count towards it. Run twice, it returned twice.

**Ids.** A movement has its index, and the id is written `P12-3`. A spreadsheet reads `12:3` as a time, `12-3` and `12/3` as dates, and `12.3` as a number.

| Option for "once" | Why not |
|---|---|
| An idempotency key made from the id | It lives in one folder, so a second site returns again |
| Search the log, then sign | Two hosts both find nothing. So does a rerun, while the killed run's request is in flight |
| The ledger counts returns | It is the whole answer, but changes the rules and the state |

**Choice.** Search, and use the sequence as a lock. Only one client can debit the account. The command reads that client's lowest unused sequence, searches the log at least as far as the state that
proved it, and signs under exactly that sequence. An earlier return that was signed so either has a lower sequence, and is in the part that was searched, or has the same one, and only one of the two can settle.
The loser searches again. The search uses the payee's feed, which is proved complete from any position, or else the log itself. A further part is a compare-and-swap: `--already-returned` must equal the sum found.

Four hosts raced in each of twelve rounds, two of them killed after 0 to 55 ms and run again, and each payment was returned once. Searching past 3.3 million transfers took 2.2 s.

**What remains.** A return that is in flight from an SDK, or under `--sequence`, has another sequence, and cannot be seen until it settles. The SDKs make no search, and anyone can still name any payment in a
return from an account of their own. If the lowest sequence is reserved by a file from `--sign-to`, a return waits and then fails, and a client that is never idle can lose all sixteen races for it.
