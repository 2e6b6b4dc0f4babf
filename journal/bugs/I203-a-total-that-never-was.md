# I203. The treasurer's page showed a proved total that held at no position

**Found by.** A tester of the ISO 20022 connector.

**How it showed.** A bank with 5,000.00 moved money between two of its clients. A quarter of the pages said 5,025.00 or more.

**Cause.** The page added up balances of different positions, and named the lowest. Its open holds were of yet another.

**Fix.** The stream's events bring each balance, and the open holds, to the lowest position.

**Test.** `the_totals_never_change_while_money_moves_between_the_treasurers_own_accounts`.

**Cost.** The page catches up twice, which takes three seconds more while an endpoint is silent.
