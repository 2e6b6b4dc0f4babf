# 491. W21: a validator returned in doubt, and Byzantine leaders had turns of minutes

Partly fixed. The fix for [C6](186-timeouts-without-limit.md) caused it.

**How it showed.** In the simulator, two validators of seven claimed to be slow and never voted. One honest validator was down for two minutes, and then another for an hour. After that one had returned, a transfer took 144 s.

**Cause.** It had seen four rounds of failures before it left, and only handovers undid those. So every seat was in doubt, and timeouts went on following the slowest.

**Fix.** A return clears a seat's record. So that accomplices cannot keep timeouts short by coming and going, it does so again only once the failures have lasted twice as long.

**Test.** `slow_network::transfers_are_quick_after_an_outage_whose_start_the_returning_validator_saw`, with the usual limit of 10 s. `an_accomplice_that_comes_and_goes_does_not_hide_a_slow_validator` guards the other side.

**Cost.** Each accomplice can put long timeouts off by four rounds in each doubling. No format changed.

**Still open.** An outage in which the missing validator answers pings, and its votes are lost, has no return: `transfers_are_quick_after_an_outage_in_which_the_missing_voter_answered_pings` is expected to fail. The same goes for one that returns twice within a doubling,
with four rounds of failures between. Until some leader has a QC, the others see just what they would if that validator were Byzantine and the slow ones honest, and then turns must be long. So the turn of a Byzantine leader
that comes first cannot be kept short without bringing C6 back. Later ones could be, if one handover ended all doubt, but a network that is truly slow would then wait four rounds and more for each term. That was [built, and not kept](850-one-handover-ends-all-doubt.md). To undo the fix for C6 would be worse: that was a halt.
