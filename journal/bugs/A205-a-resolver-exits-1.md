# A205. `queue resolve` exited 1 after it had moved money

**Found by** a tester who checked a record of calls against the promises.

**How it showed.** It settled one set, and its next read timed out.

**Cause.** The error of a later step knew nothing of the earlier ones.

**Fix.** Any failure after a step has settled has status 4 ([1761](../1761-the-exit-status-follows-from-what-was-sent.md)).

**Test.** `test_a_resolver_that_has_moved_money_does_not_fail` in `sdk/faults/test_doubt.py`.

**Cost.** `validator enrol` and `return` also exit 4 if they fail between two steps.
