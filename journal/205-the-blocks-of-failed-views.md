# 205. B3: the blocks of failed views filled memory without limit

**How it showed.** One honest validator of four was down, and a Byzantine one signed timeouts and no votes. Each of its turns left 25 MiB more in every honest validator, which a restart loaded again.

**Cause.** Every valid block of the present view went into the tree and onto the disk, and only a commit took any out. None can be discarded sooner, since it may have a QC that its leader has hidden.

**Fix.** Stop taking them. Once nothing has committed for four views, a validator that holds 96 MiB above its last commit takes only blocks that are empty or certified. That cannot halt the log, because after sixteen views every honest leader
proposes only empty blocks, which are enough for a commit. A commit in a view frees all earlier ones. A leader sends its last commit certificate with its TC, so no voter counts more views than it does.

Keeping the payloads on the disk alone, and reading them back, would have left the disk to fill.

**Test.** `the_blocks_of_failed_views_are_not_kept_in_memory_without_limit`, which now also demands a receipt from a quorum that needs the full validator.

**Cost.** After fifteen failed views in a row, or with that much memory held, requests wait for one more round, or for the next term. Each failed view still leaves the headers of its empty blocks, up to about 20 KB for a Byzantine leader's.

**Still open.** Those headers have no bound: `puppet::nor_are_their_headers` is expected to fail, with 192 held after twelve turns and 384 after twice as many. A validator must vote in each view for any to succeed, and
must keep what it voted for while a hidden QC could still open a view. A bound needs a rule by which a TC rules such QCs out for good, which is a change to the safety rules.
