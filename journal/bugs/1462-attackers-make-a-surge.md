# 1462. W146: attackers can make a surge by themselves

[Three large turns in a row](../1321-a-surge-lifts-the-budget.md) lift a view's budget to 32 MiB, so that a large committee need not wait for [a blocking set of leaders](../1250-which-cap-empties-the-pipeline.md#the-budget-follows-the-turnover).
The scenarios of [journal 293](../293-kept-behind-by-many-seats.md) still passed, because their attackers sit side by side, and so never lead twice in a row.

**How it showed.** With the same third of the stake on three arcs, 125 seats lead views 48, 49, 50 and 53. They show the first three turns to everyone, and keep the fourth from a validator that the quorum needs. Two small honest turns
lie between, but voters allow the highest of three figures. A transfer waited 43.8 s, and 15.7 s before there were surges. The log does go on, since four failed views end the surge.

**Fix.** We took the surge out. The order of leaders is known, so asking for a longer run would not have helped, and it had gained under 5% on the machines that we had. The price is that 150 seats again take up to half a minute to follow a rise past 100,000 a second.

**What is left.** A load that fills the turns of a blocking set still raises the budget as far, whoever supplies it. A cure must serve the victim sooner.

**Test.** `the_log_goes_on_if_many_attackers_have_three_large_turns_before_they_keep_a_validator_short`.
