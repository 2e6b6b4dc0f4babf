# K502. An absent newcomer holds up every leave (open)

**Found by** a reader who compared the promises with the brief. The documents stated it as a limit of P18, with no test that fails.

**How it showed.** In the simulator, a bank asked to join and never started. Another, which had asked to leave, still sat after eight closes. A newcomer that the log outruns is absent in the same way, since [the log is no longer throttled for it](../1010-serve-a-newcomer-faster.md).

**Cause.** A leave may be safe only because the newcomer's stake is coming, so it waits for the newcomer or for `CancelJoin`.

**Why it is open.** The log is the same whether the newcomer is gone, or is honest and kept out by attackers. A rule that lets the leave go in the first case lets attackers shrink the honest stake in the second.
[Spare stake](../1420-spare-stake.md) lets the governors choose that risk in place of the wait, for up to a tenth of the stake. No setting avoids both.

**Why no rule can end it.** Take four members of equal stake, of which one is Byzantine. An honest one asks to leave, and an honest newcomer of the same stake asks to join, so the Byzantine member has a quarter before and after.
Messages may be delayed for any finite time, so the newcomer can be kept out of any number of roll calls. If a rule lets the leave go at some close when the newcomer is gone, it does so here too, since the logs are equal.
The Byzantine member then has a third, and halts the network for good by falling silent. So any rule that keeps P18 here breaks P15.

**Two attempts,** both built and run against the ledger's tests of seating.

| Attempt | Result |
|---|---|
| A leave does not wait for newcomers | It goes with four seats too, which is the halt above. Four tests fail |
| A leave goes if no minority could reach a third by it, as [harmless gains](../../docs/reference/ledger.md#seating) do | With equal stakes it goes among 5, 6, 149 and 150 seats, and still waits among 4, 7 and 148. `absences_take_the_byzantine_share_no_higher_than_it_was_or_than_was_asked_for` fails |

The second frees the five seats of the marked test, and cannot fork or halt the log by itself. But attackers who keep newcomers out could then raise their share to just under a third, and so use up the margin that the governors keep for crashes.
That is what spare stake already offers, by the governors' choice. It would also leave one size of committee in three waiting, so we did not keep it.

**Test.** `a_leave_takes_effect_with_no_word_from_the_governors_although_a_newcomer_never_answers` is expected to fail.
