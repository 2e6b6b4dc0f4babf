# 205. B3: the blocks of failed views filled memory without limit

**How it showed.** One honest validator of four was down, and a Byzantine one signed timeouts and no votes. Each of its turns left 25 MiB more in every honest validator, which a restart loaded again.

**Cause.** Every valid block of the present view went into the tree and onto the disk, and only a commit took any out. None can be discarded sooner, since it may have a QC that its leader has hidden.

**Fix.** Stop taking them. Once nothing has committed for four views, a validator that holds 96 MiB above its last commit takes only blocks that are empty or certified. That cannot halt the log, because after sixteen views every honest leader
proposes only empty blocks, which are enough for a commit. A commit in a view frees all earlier ones. A leader sends its last commit certificate with its TC, so no voter counts more views than it does.

Keeping the payloads on the disk alone, and reading them back, would have left the disk to fill.

**Test.** `the_blocks_of_failed_views_are_not_kept_in_memory_without_limit`, which now also demands a receipt from a quorum that needs the full validator.

**Cost.** After fifteen failed views in a row, or with that much memory held, requests wait for one more round, or for the next term.

## Their headers

Each failed view left up to seventeen headers, in the tree, on the disk and among the proposals that are kept as evidence. After sixteen views without a commit, leaders now propose one block at a time, and validators take only two uncertified blocks
of a view, which is what a commit needs. Proposals are kept as evidence for 64 views. No view puts more uncertified payloads into the tree than anyone would vote for.
`puppet::a_failed_view_leaves_only_the_two_blocks_that_a_commit_would_take` shows 24 more blocks after twelve turns, where there were 192. It costs one round in the view that ends a stall.
These limits mask the one of 96 MiB from its scenario, so a unit test now shows that.

**Still open.** Two headers for each view are no bound, and `puppet::the_headers_of_failed_views_do_not_pile_up` is still expected to fail. They come to a few megabytes in the first hour. After that views grow longer, by 1/1024 of the stall, so the number grows only with the logarithm of the time.

Two cures were worked through and not built. Leaving blocks on the disk alone would remove one of the two headers. The other can be certified in every view, if attackers vote for first blocks alone, and every later view must then extend and execute that chain.
A bound needs a view to be able to certify an earlier view's block again, as in PBFT, so that a failed view adds no block at all. That changes the safety rules, the votes, the evidence and the models.
