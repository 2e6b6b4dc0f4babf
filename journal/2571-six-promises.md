# 2571. Six promises that seemed to have been weakened

A reader found sentences in the documents of 486dc0ef that qualify six promises, with no known issue. We held each against the code and the documents of 02233261. Two are real, and are now listed.

| Promise | The new sentence | What we found |
|---|---|---|
| P69 | Whoever reads an outbox can confirm a guess of its sealed details | **Weakened.** It is [C703](bugs/C703-an-outbox-confirms-a-guess.md) |
| P69 | Any reader sees a rejection's reason code, and can confirm a key or a UETR | None of these was ever sealed. 02233261's `banking.md` says that every validator sees the reference and the reason code. Its references were the UETR itself, or the key's hash |
| P110 | With too few open files, some credentials lose their two connections | **Weakened,** and not to be restored. It is [C704](bugs/C704-too-few-open-files.md). The memory is L210 |
| P36 | A starting node with credentials withholds receipts for up to 5 s | The promise sets no time, and holds: with no quorum the wait ends by itself, and callers are told to retry meanwhile. Without it, a restored node would serve a credential that was revoked since, against P52. What is left of that conflict is L403 |
| P104 | A batched read can get `NOT_YET` | 02233261 answered so too (`Reads::postpone`, and its test). The promise is that no call is timed out for want of credit, and none is. Only the document became exact |
| P128 | Exit 1 may have sent a return's proof, or a void that asks about a key | 02233261 already exited 1 with a proof in doubt, on purpose (`returning.rs`), so that nobody would take it for the return. The void is new, but has a deadline in the past, so the ledger refuses it. Neither can move money or use up a key, so no payment can settle after exit 1 |
| P56 | The upgrade from the first release stops the network, and has no way back | 02233261's runbook says the same in the same words, and P56 has not changed since the first release. That upgrade is not a rolling one, loses nothing, and reads what the first release wrote. It did fall short of what the first release's documents foretold, which no code of today can undo, so `promises.md` goes on saying so |
