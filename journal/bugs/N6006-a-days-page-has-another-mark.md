# N6006. An ended day's page has another `mark` on another store (open)

**Found by** a tester of the clients and connectors, on 50ad08cc. It breaks P185.

**Harm.** Tier 3. Only the mark differs, and the header `Epochal-Mark`. Both marks lead to the same next statement.

**Steps.**

1. Close the day early, and read an account's statement for that day at a gateway.
2. Make a transfer between two other accounts. Kill the gateway, delete its store, and start it again.
3. Read the same page, and compare.

**Control.** Keep the store.

**Cause, by reading.** If no line follows yet, the last cut's position is the log's head. Otherwise it depends on which proof came first (`prove` in client/src/period.rs).

**Proposed fix, not built.** Derive that position from the day's own lines.

**Test.** It has none yet. [3401](../3401-testing-the-scheme-and-the-deployment.md#how-the-steps-are-set-up) says how the steps are set up.
