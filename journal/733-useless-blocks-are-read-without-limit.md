# 733. BUG: K20, useless blocks are read as fast as they come

This part of [K20](199-a-crowd-on-eight-cores.md) is **open**.

**How it showed.** In the simulator, one liar sent a validator a block of a past view, with a large payload, 200 times a second. The thread that carries that validator's votes was busy for 3.9 s of 5.
When three of ten did so to all the others, whose processors were eight times slower, transfers took 1 to 4.5 s.

**Cause.** [The allowance](615-a-leader-reads-all-that-is-forwarded.md) counts only forwarded requests. Any other message gives its link's credit back once it is handled. So memory is bounded,
by each link's inbox, and the time for decrypting and decoding is not. The replica's thread is divided among members, but the threads for peers are divided among links.

**Why it is not fixed.** Honest peers also send blocks and shards that turn out to be of no use, as when a view has failed or several have answered one fetch, and they cannot know that beforehand.
A bucket for those would hold up their votes. [One was built](864-a-bucket-for-all-messages.md), and did.

**Test.** `allowance::a_validator_reads_few_blocks_that_it_has_no_use_for` is expected to fail. It allows a tenth of the thread.
