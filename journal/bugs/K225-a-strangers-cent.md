# K225. A stranger's cent under the same UETR turned an acceptance's `ACSC` into `RJCT`

**Found by.** The author of [1511](../1511-a-uetr-is-its-banks.md).

**How it showed.** After a third bank's hold, the repeat of an acceptance that had settled got `RJCT` and `RC01`, although it gave an id that the cent did not have.

**Cause.** Only the banks that an answer named could pick its payment, and an answer that fitted two was rejected.

**Fix.** The ids and the amount decide if one payment has them all and every other contradicts them. A stranger who leaves an id out gains nothing from a slip in it. An answer that still fits two gets `PDNG` and `RC01`, since it may have been carried out.

**Test.** `a_strangers_cent_never_makes_the_repeat_of_an_acceptance_read_as_rejected`. An earlier test expected `RJCT` for such answers, and now expects `PDNG`.

**Cost.** A stranger who copies every id can still make a bank name the payer in its answer.
