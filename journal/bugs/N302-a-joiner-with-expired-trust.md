# N302. A joiner whose trust had expired was seated, and could not vote

**Found by** a tester who checked a record against the promises. After an outage beyond the trusting period, two joiners took their seats, and nothing committed until `trust renew` was run at both.

**Cause.** Expired trust lowered readiness only to `Writable`, which is enough to answer a roll call. The node then refused the checkpoint that seated it.

**Fix.** A node with no seat answers neither a call nor a summons while its trust has expired. Its join waits as an absent newcomer's does.
That misses a joiner that answered just before the outage. So from protocol version 3, a close that comes over a trusting period after the last counts every newcomer as absent. Older versions must replay as they did, and keep that gap.
Letting such a joiner take the close despite its expiry would have needed no version, but retired keys could then lead it away for ever.

**Tests.** `the_next_committee_commits_after_an_outage_that_expires_the_joiners_trust` and `from_version_3_a_newcomer_whose_trust_may_have_expired_waits_for_the_next_close`. The model is `roll_call/AnswerOutlastsTrust`.

**Cost.** After such an outage, even a joiner that has renewed its trust waits for the second close.

**The script** waited for the joiners to be seated, which they now rightly are not. A copy that waits for the next epoch instead passes.
