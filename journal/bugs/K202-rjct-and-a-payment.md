# K202. Two copies of one payment got `RJCT` and a payment

**Found by.** The author of [a day between banks](../1431-a-day-between-banks.md).

**How it showed.** One copy waited to be signed while the other met a new cause for rejection.

**Cause.** Rejections were read and written outside the signing lock.

**Fix.** Both now compete for one key, under that lock: [1740](../1740-a-rejection-ends-its-key.md).

**Test.** `of_a_sound_copy_and_a_flawed_one_at_once_no_uetr_is_both_rejected_and_delivered`.

**Cost.** That of [I201](I201-rejected-and-then-paid.md).
