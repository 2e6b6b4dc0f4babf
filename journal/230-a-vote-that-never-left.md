# 230. Q1: a validator whose votes reached nobody could read as voting

**How it showed.** `a_validator_that_only_times_out_does_not_read_as_voting` failed once an unrelated change had shifted the
simulator's timing.

**Cause.** The next leader collects the votes on a term's last block, and counts its own. If its QC reached a node before the
outgoing leader's, that node took it for voting for eight seconds, and counted it in the margin. The test had passed by winning that race.

**Fix.** The next leader's signature on such a QC counts for nothing in the margin.

**Test.** That one, unchanged.

**Cost.** None. Every other QC and its own announcements still show it.
