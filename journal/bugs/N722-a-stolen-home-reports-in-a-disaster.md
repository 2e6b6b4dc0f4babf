# N722. A stolen home reports in a disaster

**Open. Found by** a tester of [N401](N401-a-stolen-home-answers-the-roll-call.md)'s fix, on real processes.

**Cause.** A disaster report is signed with the node key alone, so that a bank which has lost both machines can keep its seat. A thief of its home can therefore report too, with a cosigner of his own.
The plan seats his key, and the other operators' approvals are enough to adopt it. He can then sign twice, and so have the bank slashed. If the bank reports as well, the plan refuses the two reports for sharing a key.

**What a fix needs.** A report must carry its cosigner's endorsement. A seat whose endorsement is not by the ledger's known cosigner must need its own operator's approval. That changes the format of reports and plans, and was not built.

| Shorter rule | Why not |
|---|---|
| Only a member that is no witness needs its operator's approval | A report proves nothing about the keys that it says it has erased, so a thief can call himself a witness |
| Every seated member needs its operator's approval | A plan may need the report of a witness whose operator key was lost with the rest, and could then never be adopted |

**Until then,** the survivors hear from each seated bank that it sent its report. A robbed bank gets its seat back by naming its cosigner, at the next close.

**Test.** `a_stolen_home_cannot_take_its_banks_seat_in_a_disaster`, which is marked.
