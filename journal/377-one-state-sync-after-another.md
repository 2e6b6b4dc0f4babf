# 377. W5: a low `far_entries` led from one state sync to the next

**How it showed.** With `far_entries` below about a second's entries, a node synced the state again and again until the load ended.

**Cause.** The network goes on while a sync ends. The replay that should follow was then given up for another sync, which left the node as far behind.

**Fix.** Until a node has committed a block after a sync, distance alone ends no replay of up to 500,000 entries. A lower bound on the setting would have ruled out the values that tests use to reach a state sync.

**Test.** `copying::a_replay_that_follows_a_sync_is_not_given_up_for_another`.

**Cost.** None with the default setting.
