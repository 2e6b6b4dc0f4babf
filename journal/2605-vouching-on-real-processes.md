# 2605. Vouching, tested on real processes

A tester who had not written [2550](2550-a-quorum-vouches.md) and [2551](2551-no-read-waits-for-a-minority.md) read the rule in the three SDKs, and ran it with TLS and credentials.
The network had five validators, of which the three smallest had a quarter of the stake. The machine was crowded, so the times are rough.

| What was tried | Result |
|---|---|
| The three small ones killed, through six closes. Profiles had two or four endpoints, of which one was up | The command, both SDKs and a gateway got every receipt. So did a credential that only pays |
| The same three frozen | The first call of a process took 5 s in the command, and 5 to 8 in Python. With the live endpoint last, Python and Java often took 17 ([V722](bugs/V722-three-frozen-endpoints-held-a-call-up.md)) |
| A client that was idle past its epoch's overrun | It was refused, and told that the committee may have retired |
| A listed address that showed another bank's certificate | Its stake did not count, in any client |
| Nodes of 486dc0ef, with the three killed | Clients that may read got receipts. Those that only pay did not, as the changelog says |
| A replaying node frozen through a close, and resumed with no peer | It vouched for one more second, until 5 s after its last word from a quorum. It then stopped until it had the checkpoint |
| One validator of four frozen, beside a gateway | Searches and balances took under 30 ms, and acceptances 50 to 280 ms. One acceptance, the first after the freeze, took 0.8 s |
| A feed read by a new process just after a hold, 42 times, with and without a frozen validator | It always had the hold |
| `join` through a sponsor that lists another address | The sponsor was in the profile twice ([V721](bugs/V721-a-sponsor-was-in-a-profile-twice.md)) |

**A feed cannot skip an entry,** since its position moves only by proof. It can now end a moment early if the only node that is further is also the slowest. The next page then has the entry.

**Two waits stay.** A new client has no vouched committee, and one that has slept must not trust its old one, so each needs half of its endpoints once. A new process must also give frozen endpoints their time to tell of a close. Both follow from the rule.

**The changed tests** were read for S503, K223, declines, shared trust files and departures. None was loosened.
The planted bug `one_member_stands_in_alone` had been made to break two rules, since no test caught it with one. It breaks one again, and a new test catches that.
