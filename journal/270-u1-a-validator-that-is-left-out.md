# 270. U1: a validator that a leader leaves out hears of no commit until that turn ends

**How it showed.** `a_distant_validator_that_a_leader_leaves_out_catches_up_in_time_for_the_next` failed with a wait of 4.55 s, against its limit of 4, after changes that only shifted its timing.
Over 48 seeds in place of its eight, six were above the limit.

**Cause.** A Byzantine leader committed a request and sent its holder nothing. Only a view's leader and collectors pass certificates on, so that node's client had no receipt until the next view.

**Fix.** A node that commits entries sends the certificate to each validator that has timed out in the present view, at the bounded rate of other hints.

| Tried first | |
|---|---|
| Answer each stale timeout with the certificate | It comes only with the next resend. The worst wait was still 4.08 s |
| Confirm a term's first requests after a failed view | No better over 48 seeds |

**Test.** That scenario, unchanged. Its worst wait is now 3.6 s. Over 48 seeds one still takes 4.11 s.

**Cost.** Up to four certificates a second from each node to each validator that has timed out in a view which goes on committing.
