# 532. A newcomer in place of another

[332](332-two-gains-that-are-harmless-apart.md) left this case argued only. It is no bug, and no rule has changed.

**The case.** An attacker has 25 of 100. The governors admit one more of theirs with 20, and an honest bank with 50, which is kept out. They cancel that bank and admit another, which is kept out too. The 20 are seated, and the attackers have 45 of 120.

**Why it is the governors' decision.** The cancellation alone gives the same seats, with nobody absent. `CancelJoin` is the one way to say "go on without that stake", and it must work with no successor, or a Byzantine member that stays away would hold up every gain for good.
`cancelling_a_newcomer_lets_in_those_that_counted_on_it_whether_or_not_another_is_admitted`, in `ledger/tests/rules/absences.rs`, shows both.

A successor could inherit the date since which the cancelled stake was awaited. That would help only if it had asked before the roll call opened at whose close the cancellation first counts. It takes a bank days to ask,
so the governors would need the same procedure, and the rule would make them think that they did not.

**The procedure** is in [the runbook](../docs/operate/governing.md#changes-wait-for-an-absent-newcomer): cancel the doubted joins first, and give those ceilings back once the successor has asked. It said to "set their ceilings anew", which could be read as setting the value in force, and that is refused.
`governors_that_replace_a_newcomer_as_the_runbook_says_let_nobody_in_without_its_successor` follows it, with a roll call opening and closing around any of its steps.

**The simulator** had never removed a member, since its seating checker did not know `Remove`. It now does, and `sim/tests/scenarios/removals.rs` removes a seated member, a leaver that alone holds the history, and a newcomer during a roll call.
