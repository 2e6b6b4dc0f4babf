# 272. U3: an old commit opens the read gate

A variant of B9.

**How it showed.** A node was paused for a minute. When it resumed, it told a new client that a transfer which had been saved for that minute had no entry.

**Cause.** Any commit ended a silence, however old. A node that resumes finds such commits in its sockets, and a clogged link or a Byzantine peer can hand them over one by one for ever.

**Fix.** A commit counts as of the time that it bears. If that is over five turns ago, the gate is shut unless a quorum has answered recent pings from no later view than the node's
own. So a clock that is ahead costs pings, and no reads. The turns are those from before the lapse, since a pause lengthens them. Their back-off counts only as far as views really take
longer, or a clogged link would excuse itself.

A clock that was behind added its error to the five turns. So [400](400-u5-a-clock-behind-the-log.md) goes by pings alone.

**Tests.** `a_node_that_was_long_paused_does_not_deny_a_saved_transfer`, `a_node_whose_link_falls_ever_further_behind…`, `a_node_whose_clock_is_far_ahead_goes_on_answering`,
and `a_commit_that_seems_old_opens_it_only…`.

**Cost.** None while commits are recent. A node whose commits seem old pings every validator up to three times a second. One that is more than five turns behind
the others serves no reads.
