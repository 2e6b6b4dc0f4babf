# O6001. An export reopens a business day that has closed (open)

**Found by** a tester of the operator's tools, on 50ad08cc. It breaks P185.

**Harm.** Tier 2. An account gets two statements with the same date, page and number. A bank that has booked the first drops the second, or books the day twice.

**Steps.**

1. List account 0 as a settlement account, and pay 250.00 from it through a gateway.
2. Close the day early, and set the usual cut-off again with `governor set-cutoff 24:00 --time-zone UTC`. Once the day has ended, pay 1.00 and read the closed day's statement.
3. Before midnight, found a new network from an export. Start a gateway there, and pay 7.00.
4. The network is back in the closed day, for which `/v1/days/DATE` says `is_over: false`. Close it, and its statement has the old number and other balances.

**Control.** Leave the early cut-off in force. The closed day then gets 404.

**Cause, by reading.** disaster/src/opening.rs carries one cut-off, and genesis_directory.rs applies it from `Date(0)`. The present date and its start are not carried. The reverse was seen once: with an earlier cut-off set for the next day, the new network skipped ahead, and neither network ended the day of the export.

**Proposed fix, not built.** Carry the present business date, when it began and when it ends.

**Test.** It has none yet. [3401](../3401-testing-the-scheme-and-the-deployment.md#how-the-steps-are-set-up) says how the steps are set up.
