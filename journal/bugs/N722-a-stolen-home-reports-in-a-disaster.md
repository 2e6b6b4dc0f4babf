# N722. A stolen home reports in a disaster

**Found by** a tester of [N401](N401-a-stolen-home-answers-the-roll-call.md)'s fix, on real processes.

**Cause.** A disaster report is signed with the node key alone, so that a bank which has lost both machines can keep its seat. A thief of its home can therefore report too, with a cosigner of his own.
The plan seats his key, and the other operators' approvals are enough to adopt it. He can then sign twice, and so have the bank slashed. If the bank reports as well, the plan refuses the two reports for sharing a key.

**Fix.** A report carries the endorsement that its cosigner gives each new key. From protocol version 4 it makes a witness and takes a seat only if that is by the cosigner which the ledger knows, or by the operator, with `disaster vouch`.
The first form covered only the key, so a thief could move it to a report of his own ([Q901](Q901-a-thief-reuses-an-endorsement.md)). The endorsed key now signs the whole report.
A second reader found one gap by reading: a home whose own checkpoint was below version 4 stored that key unmasked. That was [M1105](M1105-a-copy-held-the-key-of-a-report.md).
Any other report still gives its certificates and blocks, which prove themselves. So a thief can neither take a seat, nor pass for a witness, nor hold a plan up.

| Other rule | Why not |
|---|---|
| A seat with an unknown cosigner needs its operator among those who approve the plan | That was the first idea. The others would have signed by the time that the robbed bank refused, and none may sign a second plan. A lost bank's operator also signs as a matter of course |
| Refuse to draft with such a report | It is as safe, but the report may hold the only copy of a block |
| Only a member that is no witness needs its operator | A report proves nothing about the keys that it says it has erased, so a thief can call himself a witness |
| Every member needs its operator | A plan may need the report of a witness whose operator key was lost with the rest |
| The sitting key introduces the cosigner, as at a roll call | It would spare operators a step between the move to version 4 and the next close. The key is erased by then, so a second report could not repeat it |

**Cost.** A bank with a new cosigner has one more step. Reports and plans have format 2.

**Tests.** `a_stolen_home_cannot_take_its_banks_seat_in_a_disaster` and `a_stolen_home_makes_no_witness_and_cannot_borrow_an_endorsement`. On real processes, `a_report_with_a_new_cosigner_keeps_its_seat_only_once_its_operator_vouches`.
