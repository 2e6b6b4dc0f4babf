# 120. J3: leavers' stolen keys got them switched off too soon

**How it showed.** A member accused three leavers with their old keys. Each at once read `safe to switch off`, though no heir had the history.

**Cause.** `awaits_relief` and `contacts` left out an evicted member.

**Fix.** An evicted member awaits release like any other, and may connect until then. All that it serves is proved.

**Test.** `the_stolen_keys_of_leavers_do_not_destroy_the_history`.

**Cost.** An evicted member can read the log until its successors have vouched, which is seconds unless they are backfilling.
