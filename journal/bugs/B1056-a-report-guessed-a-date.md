# B1056. A report guessed the meaning of a date

**Found by** a tester of the scheme ([3150](../3150-testing-the-scheme.md)).

**Cause.** `from` and `to` went to PostgreSQL as they came, and it reads `01/02/2027` as a day in January. A bill from the first of February would have had a month too much.

**Fix.** They must be written like `2027-02-01`.

**Test.** `the_guide_works_on_a_localnet_of_three_banks_which_leaves_no_server_behind`.
