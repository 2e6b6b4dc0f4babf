# 1461. An outage bore out the claim that it had caused

**How it showed.** A liar claims to be slow while an honest validator is down, so turns grow. That validator returns, and replays from servers that take 3 s for a read. The liar then signs nothing.
[Patience](../1341-one-rule-for-long-timeouts.md) had passed the scenario for this, but only by whose turn it was: it failed with four of ten other lengths of the outage.

| Longest wait of a transfer, with four seats | Outages tried | Seconds |
|---|---|---|
| Before patience | 6 | Up to 3.4 |
| With patience | 10 | 52 to 86 |
| The node damps its own claim again | 6 | 21 and 26, and four under 2 |
| And the drought counts only from the return | 12 | All under the limit of 10 |

**Causes.** Journal 1341 dropped the damping because no claim is believed by itself. But after an outage the failures are there already, and bear out anything. The replay counted as a step, the liar kept out of the quickest quorum,
and its silent turn got fifteen such steps.

A return also ended the drought only until the view was over. That view, of minutes, was then added whole, and a quarter of it was granted.

**Fix.** `own_delay.rs` is as it was before 1341, and a view adds to the drought only what followed a return.

**Test.** `a_silent_liar_holds_no_transfer_for_ten_seconds_after_the_missing_validators_slow_replay`.

**Cost.** One of the mechanisms that 1341 counted as gone is back.
