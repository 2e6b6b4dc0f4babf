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

**Still open.** Byzantine validators that answer pings at once and never vote hide a slow honest one. With four seats and an executor that takes 10 s, nothing commits within the hour that the other scenarios
allow: `slow_network::nor_does_a_byzantine_validator` is expected to fail. Two cures were considered. Heeding the slowest validator of all after a run of failures, as is done for clocks, lets an attacker that claims to be slow
have turns of minutes when an outage ends. Doing so only while every seat is present is defeated by one accomplice that hangs up. The others cannot tell this attack from an outage in which attackers sign timeouts, and timeouts must be short after that.
