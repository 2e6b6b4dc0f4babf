# 254. S5: the checker called three right closes wrong

**How it showed.** Holding `testing/checker` against `docs/reference/ledger.md` gave three logs that the ledger can write and that the checker named as a wrong committee.

| Log | Cause |
|---|---|
| A member that is being removed answers a rekeying, misses the next roll call, and loses its seat | Any answer lifted the removal |
| A capped member loses its seat in a disaster, and returns | Every close lowered its ceiling, and not only those that called it |
| A member whose leave is frozen asks for a rise, which the governors cancel in that roll call. It leaves at a later close | The leave was forgotten with the rise |

**Fix.** The checker follows the document in each.

**Tests.** `checker/tests/verdicts/seating.rs`.

**Cost.** None.
