# 290. W1: a validator that could not vote hid a slow one, and stopped the log

A fault in the fixes of C6 and C9.

**How it showed.** One validator of four had lost its voting key. Another's executor took 10 s for a block, or its clock was a minute slow. Nobody was Byzantine. With the slow executor nothing committed for an hour,
and the first validator could have no new key until something did.

**Cause.** Timeouts and block time follow the best quorum that is present, and whoever answered pings was present.

**Fix.** A node that cannot vote says so in its status, and is then in no quorum. A Byzantine one that says so only leaves the honest quorum to be measured.

**Tests.** `a_validator_without_a_voting_key_does_not_hide_a_slow_one`, `a_slow_clock_does_not_stop_a_bare_quorum_beside_a_validator_with_a_true_clock_and_no_voting_key`, and a planted bug.

**Cost.** The highest value of a status's `delay_ms` is reserved. No layout changed.
