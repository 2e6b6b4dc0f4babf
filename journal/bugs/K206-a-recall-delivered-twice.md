# K206. After a lost store, a repeated recall or its answer was delivered twice

**Found by.** The author of [a day between banks](../1431-a-day-between-banks.md).

**How it showed.** A camt.056 and a camt.029 were each repeated to a gateway with a new store, and each came twice.

**Cause.** Nothing in the log showed which key a message had.

**Fix.** Each request now carries a tag of its key, and a recall's key follows from the message and its payment alone.

**Test.** `a_recall_and_its_answer_are_delivered_once_though_both_stores_are_lost`.

**Cost.** None of its own.
