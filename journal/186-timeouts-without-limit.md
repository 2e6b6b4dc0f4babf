# 186. C6: a healthy but slow network halted for good

Also found as B17.

**How it showed.** Nothing ever committed with round trips of 9 s, with disks or workers that took 10 s, or with one executor that the quorum needed and that took 5 s. Real nodes never connected at a round trip of 2.1 s.

**Cause.** The back-off of timeouts ended at 7.6 times. Simply lifting that cap does harm: a lost quorum fails views too, and after an hour of that every Byzantine leader had minutes.

**Fix.** Beyond the back-off, and under the ceiling on a turn, the wait for a QC follows two figures.

- **Measured.** Validators tell one another how long one step of their disk, workers or executor takes, and measure round trips of any length. The wait is five steps of the quickest quorum that is present. It is
  worked out afresh every 400 ms, so it falls within the view in which an honest validator returns.
- **Failures alone.** Byzantine validators can say that they are quick, and not vote. So the wait is also 1/1024 of the time since a leader handed over. One step for each rotation of leaders would be far quicker, but with four
  seats it makes turns of minutes within an hour, and the view in which the quorum returns would last that long.

A TCP connection had 2 s, for ever. That limit now doubles with each timeout, while short attempts go on beside the long one, so a peer that was away is reached as soon as before. The limits on the handshake and on acknowledgements follow the round
trip that the connection took (`p2p/patience.rs`). The kernel's own limit of about two minutes remains, and so do 10 s for a handshake on a quick link.

**Tests.** `slow_network.rs` and the last scenario of `halts.rs`. Three more there lose the quorum for an hour, and the first transfer after it took under 4 s. A unit test takes a turn past an hour by failures alone.

**Cost.** A peer's status has two more fields. While the quickest quorum has a step of over 1.2 s, a Byzantine leader can use the whole ceiling.

## Hidden by Byzantine validators

**How it showed.** One validator of four answered pings at once and never voted, and an honest one's executor took 10 s. Nothing committed within an hour.

**Cause.** The quickest quorum included the attacker, so only the slow growth by failures applied.

**Fix.** Timeouts follow the slowest validator of all once every seat that is present has been so for four rounds of failures (`ordering/doubts.rs`). A round is a blocking set of failed leaders, so Byzantine leaders cannot make one.
The count is kept for each seat, which answers both objections to this cure. A validator that returns from an outage has no failures against it, so attackers that claim to be slow are at once ignored again. And an accomplice
that hangs up changes nothing, while one that keeps coming back soon has four rounds against it too. Late votes were not used as evidence: nobody may vote after timing out, and attackers could supply them in an outage.

**Tests.** `slow_network::a_byzantine_validator_does_not_hide_a_slow_one` and `an_accomplice_that_comes_and_goes_does_not_hide_a_slow_validator`. The four scenarios with an hour's outage keep their limits.

**Cost.** An outage in which the missing validator seemed present, as in a loop of crashes or with votes lost and pings not, looks like this attack. Attackers that then claim to be slow have turns up to the ceiling that the
failures have raised, until five leaders have handed over. No format changed.

Attacks on this fix found [W20](490-only-empty-terms-are-helped.md) and [W21](491-a-validator-returns-in-doubt.md).
