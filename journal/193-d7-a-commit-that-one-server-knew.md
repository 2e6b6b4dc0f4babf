# 193. D7: a sync hangs on a commit that only a dead server knew

**How it showed.** A server gave one chunk from a commit that nobody else had heard of, and died. The sync waited for effects up to it, while the others waited for the syncing node's vote.

**Cause.** The client passed that commit's certificate on only to servers that refused. Those that answered from the commit before never got it.

**Fix.** It also goes to any server whose answer is older, at the bounded rate of other hints.

**Test.** `a_syncing_node_tells_its_servers_of_the_commit_that_its_newest_chunk_needs`.

**Cost.** An occasional certificate.
