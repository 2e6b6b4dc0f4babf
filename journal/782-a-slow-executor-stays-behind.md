# 782. BUG: W35, short epochs keep a very slow executor behind

**Since [traced and fixed](846-a-slow-replay-gives-way.md).** No answer is wrong. It is what remains of [W25](626-a-slow-validator-that-cannot-vote.md).

**How it showed.** In [W3](375-a-close-resets-long-timeouts.md)'s attack, with epochs of 5 s, an honest validator took 20 s for a block. After a simulated hour it was still catching up, and no transfer was saved.
That breaks [promises P11 and P15](../docs/reference/promises.md) as they are checked. [The argument for progress](../docs/internals/protocol.md#why-every-request-is-placed) sets no time, and the run does not show whether the transfer is saved in the end.

**Cause.** Timeouts follow the time that the validator reports for one block, which says nothing of how many are waiting.

**No fix was tried.**

**Test.** `slow_network::a_transfer_is_saved_although_a_slow_executor_takes_four_epochs_for_a_block`, which is expected to fail. With epochs of 100 s, `a_transfer_is_saved_although_closes_keep_a_slow_executor_from_voting` passes.
