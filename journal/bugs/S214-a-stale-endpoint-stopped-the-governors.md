# S214. One stale endpoint stopped the governors' commands

**Found by** a tester of the SDKs. With the first of four endpoints cut off from its peers, `governor motions` failed after 30 s while payments settled.

**Cause.** The command asked again and again for a status, and always took the first endpoint's. Python and Java have no such loop.

**Fix.** A stale or garbled status is a failed attempt, so the usual failover applies. The failure's reason is now `timed_out`.

**Test.** `test_a_stale_first_endpoint_does_not_stop_governors` in `sdk/faults/test_trust.py`.

**Cost.** None.
