# 1821. Protocol version 3

Eight bugs could be fixed only by changing what a request does: L201, L206, L208, L209, L211, L213, E205 and E208. Old logs must replay, so each change is a test of the version beside the old rule.

The version adds no operation, outcome or refusal, and its two new fields of state go last in their records, where version 2 has zeros. So every reader of entries and records reads all three versions with the code that it has.

| Bug | Not chosen | Why |
|---|---|---|
| L201 | Test overflow on the net result | A statement shows a set's credits before its debits, so its running balance would not fit |
| | Bound the credits by 2^64 less the supply | Genesis can make a supply above 2^64, and then no set would settle |
| | Call every overflow `insufficient_funds` | It was the first choice. But two clients could then spoil every set for nothing, and no refusal would name them |
| L206 | Count upholdings in the member's record | It takes new state, and a second counter for governors. The spent digests already are the count |
| L211 | End the old key when the motion is repeated, as a bank does | A late approval would then start the motion again |
| | End it after a week | A payment can be signed to a file, and sent later |
| E208 | Count each client's queued payments | Notes expire with no entry, so nothing would lower the count |

For E208 the bucket is the count. A sender may hold fewer of its slots than are free, which is the dynamic threshold of Choudhury and Hahne (1998).

Each test in `rules/version_3.rs` demands that its property fails under version 2, and holds both on a new network and on one that has moved. `old_roots/version_2.bin` is a log that 02233261 wrote, with each changed case but a full table, which takes over 100,000 entries.
