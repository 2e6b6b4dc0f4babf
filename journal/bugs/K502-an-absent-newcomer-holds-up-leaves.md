# K502. An absent newcomer holds up every leave (open)

**Found by** a reader who compared the promises with the brief. The documents stated it as a limit of P18, with no test that fails.

**How it showed.** In the simulator, a bank asked to join and never started. Another, which had asked to leave, still sat after eight closes. A newcomer that the log outruns is absent in the same way, since [the log is no longer throttled for it](../1010-serve-a-newcomer-faster.md).

**Cause.** A leave may be safe only because the newcomer's stake is coming, so it waits for the newcomer or for `CancelJoin`.

**Why it is open.** The log is the same whether the newcomer is gone, or is honest and kept out by attackers. A rule that lets the leave go in the first case lets attackers shrink the honest stake in the second.
[Spare stake](../1420-spare-stake.md) lets the governors choose that risk in place of the wait, for up to a tenth of the stake. No setting avoids both.

**Test.** `a_leave_takes_effect_with_no_word_from_the_governors_although_a_newcomer_never_answers` is expected to fail.
