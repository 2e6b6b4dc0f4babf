# 098. Reloading, rejections, and fewer steps

**Problem.** Each new token restarted a validator at every bank that listed it, and there are to be 2,000 clients. SIGHUP killed the node without a log
line. A wrong token, certificate or scheme was retried for the whole timeout, 30 s by default, and then reported as an unknown outcome. Founding with four banks took 33
commands and 6 edits, and joining 18 commands, 3 edits and 2 restarts. The options were argued, not measured.

## Reloading

| Option | Why not, or why |
|---|---|
| SIGHUP alone | Whatever renews a certificate must know how to signal the node, and a forgotten signal is a revocation that did not happen |
| A call on the admin port | That port has no credential because it changes nothing |
| inotify | It misses the swapped symbolic links of mounted secrets, and fires on half-written files |
| **Reading three files every second, and SIGHUP** | A change is applied once two looks agree |

Checking a token at each call is not enough, since a stream is one call that can last for days. So a credential that ends closes its connections.
Rebuilding all budgets at each reload would have been simplest, but each rebuild would have given out the node's memory afresh while old connections still
held theirs. The budgets are now counters whose limits move.

The first test of the runbook failed: it used a token straight after `epochal credential`, as any script would. The node now records the digest of the config
that it has loaded, and the command waits for that.

## Rejections

A call ends at once only when *every* endpoint has rejected it. Three would do for other refusals, but a token may be listed at only a few of a client's
endpoints. Plain HTTP to a TLS port cannot be told from a crash by the client, so the node looks at the first byte and answers in the clear.

Our wrong guess was that a revoked client would simply hear the rejections. It waited out its whole deadline instead. Closing its connection looked like a crash, so it
ejected that validator, and the health check that would have reinstated it was rejected too. A rejected health check now counts as a sign of life.

## Steps

| | Commands before | Now | Edits before | Now |
|---|---|---|---|---|
| Founding: 4 banks and 3 governors | 33 | 16 | 6 | 0 |
| Joining | 18, and 2 restarts | 9 | 3 | 0 |

`cli/tests/processes/onboarding.rs` runs the runbook's own commands and counts them. Copying public files between banks, and installing the service, are left out of
both columns. Most of the saving is that a home now makes its own certificate and token, and that the files which banks already exchanged carry the public halves. No token travels any more.

Two things were kept at the cost of a command each. Operator and client keys are made apart from the validator, and a newcomer takes invitations from two banks.
`validator enrol` saves two commands only if the operator key can be reached online, as in a hardware module.
