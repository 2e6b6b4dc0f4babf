# 518. V43: a liar can keep a follower of the log behind

[600](600-a-reader-tries-another-endpoint.md) has since fixed it.

**How it shows.** The preferred endpoint gives one true entry for each call, just before another would be asked. A follower then reads a few entries a second, however fast the log grows.
With [full pages](515-a-scant-page-wins-no-race.md) it can likewise hold a feed or a statement to some tens of entries a second. Nothing false is believed.

**Cause.** A client prefers an endpoint for as long as it answers in time, and does not compare how much each gives.

**Why it was open.** It was not attempted. The rule for scant pages does not fit the log: a page under an old commit proof looks whole, and no least size is promised for an honest one.
A fix would have to choose endpoints by the rate at which they serve. Until then, name first an endpoint that you run.

**Test.** `test_pages_of_one_entry_do_not_keep_a_follower_behind` was expected to fail. The other SDKs read the log in the same way.
