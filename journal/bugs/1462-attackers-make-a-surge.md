# 1462. W146: attackers can make a surge by themselves

[Three large turns in a row](../1321-a-surge-lifts-the-budget.md) lift a view's budget to 32 MiB, so that a large committee need not wait for [a blocking set of leaders](../1250-which-cap-empties-the-pipeline.md#the-budget-follows-the-turnover).
The scenarios of [journal 293](../293-kept-behind-by-many-seats.md) still passed, because their attackers sit side by side, and so never lead twice in a row.

**How it showed.** With the same third of the stake on three arcs, 125 seats lead views 48, 49, 50 and 53. They show the first three turns to everyone, and keep the fourth from a validator that the quorum needs. Two small honest turns
lie between, but voters allow the highest of three figures. A transfer waited 43.8 s, and 15.7 s before there were surges. The log does go on, since four failed views end the surge.

**Why it is open.** The order of leaders is known, so well placed seats can have a longer run too. Without surges, 150 seats take half a minute to follow a rise in the load, and attackers who stuff honest leaders' blocks
could already raise the budget as far. A cure must serve the victim sooner, or tell true load from the attackers' own.

**Test.** `the_log_goes_on_if_many_attackers_lift_the_budget_before_they_keep_a_validator_short` is expected to fail.
