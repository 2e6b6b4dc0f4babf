# 2400. Which like payments an outbox doubts

**Problem.** A request of 02233261 does not show its key, so an outbox can only doubt a key whose payment it finds in the log. Testers kept finding places where it did not look (S447, Q506, S511, S512). We asked whether one rule could replace the bounds `known` and `began`, and end S504 and S319 too: where it cannot be sure, it sends nothing and says why.

Each option that lost was built in Python alone, and run against the scenarios of `sdk/faults` that it touches.

| Option | Result |
|---|---|
| Doubt every like payment | It stops a program that makes one payment both with and without keys, and a standing order whose old files were deleted |
| Never skip history that is gone | It ends S504. After a waiver, no new or upgraded folder takes a key, even on a network that began with version 3 |
| Always skip it | It ends S319, and a lost folder then pays twice under version 2 |
| **Doubt a peculiar payment anywhere, and any other only where the folder may have lost its own** | Chosen. It ends S511, S512 and the rest of Q506 |

A payment is *peculiar* if it has the key's reference, or answers one hold or payment. Another order seldom asks for the very same, so the doubt costs little. Any other payment may be repeated on purpose, and then the log is the same whether it was this key's or not.

**Returns.** An earlier fix doubted like returns and was undone, because a keyed return that raced one with no key exited 4. The outbox was right that it could not tell. So the command now says so in the request: an answer with no key gets a deadline one microsecond into the year 9000. That is not the deadline of keyed requests, so that a hardware key's random nonce does not make it look like one. Transfers get no mark, since that would add 8 bytes to each.

**What is left** is S447 for payments with references of their own, and the choice between S504 and S319. Each needs opposite answers to the same log.
