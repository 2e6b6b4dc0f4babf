# M1101. `join` did not wait for its inviter

**Found by** a tester of the scheme ([3150](../3150-testing-the-scheme.md)). It failed two runs of `bench/day` on a crowded machine, where `join --timeout 3min` exited within seconds.

**Cause.** It asked each endpoint once for the first checkpoint, and once for the later ones. A session repeats both until its time is up, but `join` and `trust renew` have no session at that point.

**Fix.** Both now repeat in the same way. `epochal bank` waits 15 s in each step, and then lists the inviters among what it waits for.
`trust renew --home` still asks only once for the first checkpoint, since it has the node's own data to fall back on when every node is down.

**Test.** `join_waits_for_its_inviter_for_as_long_as_its_timeout`.
