# A liar with a slow disk, and the attacks that failed

Someone who had written none of it tried to break the node's changes from 823c4aff to c4c61ac0. One attack worked.

## The fault

[Slow disks](1131-slow-disks.md) made every wait at least four syncs of the quickest quorum. That went into `Timeouts::least`, which overrides the ceiling on a turn, and until then
had held only the node's own delays. But a peer's sync time is its own claim, of up to 65 s. Liars cannot raise the quorum's figure only while the honest seats that are *present* make a quorum.

So cut the link between two of four validators. The quorum of each now includes the liar, and by the formula they wait 262 s for it as a leader. The read gate reckons its turns by the same wait.
In the simulator, the view outlasted the test's limit of 5 s. Without the lie, no view lasted a second.

| Option | A silent liar's view | That of one which never ends its term | Honest syncs of 1 s |
|---|---|---|---|
| As it was | over 5 s; 262 s by the formula | 13 minutes by the formula | pass |
| Count the syncs in `needed`, under the ceiling | under 5 s | not run | fail: waits of 19.5 s, and 21 timeouts |
| **Cap them at the lowest ceiling** | 4.07 s | 12.4 s | pass |

The cap is the lowest ceiling and not the present one, since long views raise that.

## What is left: W90

A turn is a term and three waits, and honest syncs of a second do not fit under the ceiling. A node cannot tell them from the lie, so the 12.4 s stay, with a test that is expected to fail.
A fix could let syncs pass the ceiling only if over a third of the stake reports them, as `TurnCeiling` does for turns. It would slow a network in which one honest slow disk completes
the quorum, and has not been built.

## What held

| Target | How it was tried | Result |
|---|---|---|
| The dormant gate, among 34 seats | A new scenario cuts a node off, pauses it, or lets only pings reach it, at four points of a lull, with or without an earlier read | No denial of a transfer that was six turns old |
| Protocol version 2 | The histories of extreme values ran only version 1, and no random history of the ledger's had an allowance or a treasury. They now run limits, netting, returns and forged entries, for 608 seeds of 400 blocks here and 8 in the suite | No panic. Supplies, statements, replays and roll-backs agree |
| Getting round a cap, an approver or a freeze | Reading every debit | Each client's goes through `spending::check`. A deposit of stake does not, but only the operator sends it, who can lift the rule anyway |
| The two syncs of a vote | Reading | No signature leaves before both. With one thread the record goes first, so the simulator's power cuts already meet the new order |
| Block time that slews | Reading | A forged justify would move the anchor, but each is verified before its block enters the tree |
| Batches of timeouts and of proofs of possession | Reading | The weights are random, or a hash of all that is checked, and subgroups are checked |
| The cache of signatures, since taken out | Reading | Only a request with the very same bytes matches |

The new scenario fails if the gate never shuts. It still passes with the check of `rested_at` taken out, since the want of commits shuts the gate first. That check rests on its unit test.

Two things are for later authors. A netted set lets empty accounts pay each other nearly 2^64, so the supply no longer bounds a movement; the sums of amounts that were found are all in 128 bits.
And `ProvePayment` decodes an entry that the client supplies. If a later version adds a kind of payment, it must not count under version 2, or old and new nodes would give different outcomes.
