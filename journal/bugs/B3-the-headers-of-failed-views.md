# B3. The headers of failed views pile up (open)

**Found by** a scenario in which one honest validator is down, and a Byzantine one signs timeouts and no votes. [Journal 205](../205-the-blocks-of-failed-views.md) bounded the payloads, and [629](../629-what-is-left-of-b3-and-w21.md) works out how slowly the headers grow.

**Cause.** Only a commit takes blocks out of the tree, and every attempt to commit adds one.

**Test.** `the_headers_of_failed_views_do_not_pile_up`, which is expected to fail.

**Two attempts, both built and run.** A bound needs both, and each stops the log.

| Attempt | Result |
|---|---|
| Drop a block after sixteen views, unless a known QC leads to it | The marked test passes. But the leader then shows the QC that it hid. That becomes everyone's high QC, nobody has its block, and no transfer is saved in 30 s |
| Take no block more than twenty above the last commit | A leader that has one block certified in each of its views reaches the cap. No honest leader can add the block that a commit needs, and no transfer is saved in 30 s |

The two scenarios stay in `puppet.rs`, as `the_log_goes_on_from_a_block_whose_qc_was_hidden_for_many_views` and `the_log_goes_on_from_a_long_chain_that_is_certified_and_not_committed`.

**What is left to try.** Reading old blocks back from the disk would mend the first attempt and pass the marked test, but the certified chain would still grow.
A true bound needs a view to certify an earlier view's block again, as in PBFT, and a validator to give up a QC that a TC shows to be uncommitted. Both change the safety rules, and neither was built.
