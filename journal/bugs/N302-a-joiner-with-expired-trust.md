# N302. A joiner whose trust has expired is seated, and cannot vote (open)

**Found by** a tester who checked a record against the promises. After an outage beyond the trusting period, two joiners took their seats, and nothing committed until `trust renew` was run at both.

**Cause.** Expired trust lowers readiness only to `Writable`, which is enough to answer a roll call. The node then refuses the checkpoint that seats it.

**Test.** `the_next_committee_commits_after_an_outage_that_expires_the_joiners_trust`, which is expected to fail. Its first form waited for an entry, which an idle log never makes. The control with a short outage showed that.

**Design, not built.** A node with no seat answers neither a call nor a summons while its trust is expired or in conflict. Its join then waits as an absent newcomer's does.
That misses a joiner that answered just before the outage. For that case, an answer should lapse on the ledger if the close comes a trusting period later, which needs a new protocol version. The handover's model must first let trust expire between an answer and the close.
