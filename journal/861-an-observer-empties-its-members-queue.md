# 861. BUG: K51, an overdrawn observer has its validator's requests dropped

It came with [the allowance](615-a-leader-reads-all-that-is-forwarded.md), and was found by reading.

**How it showed.** An observer overdrew its bucket at the leader, and sent one more message just after its member's validator had forwarded a transfer. The leader dropped that transfer. The validator would have sent it again after 0.75 s,
and the observer could have done the same each time.

**Cause.** An overdraft dropped all that the sender's member had waiting to be checked. That queue is shared with keys that have buckets of their own.

**Fix.** Only a seat's own overdraft drops its member's queue. Any other key loses just the message.

**Test.** `allowance::an_overdrawn_observer_does_not_have_its_validators_requests_dropped`.

**Cost.** What a key without a seat forwarded before it was overdrawn is still checked, as it would be if that key had stopped in time.
