# 126. D12: after a disaster just past a handover, no plan could be made

**How it showed.** Four members handed over to four newcomers, which got the signed checkpoint and not the last blocks. The old machines were then destroyed. Every draft failed as `Behind`, with `--accept-loss` too.

**Cause.** A recovery refused any report of a checkpoint that it could not reach. Had it passed over the checkpoint, it could have seated only the old committee, and the survivors' disks would have contradicted the plan.

**Fix.** Such a close is refused by name, and with `--accept-loss` it is given up. The recovery then seats that checkpoint's newcomers too, with the stake that they have asked for on the ledger that is kept.
The ledger allows that only if a third of the sitting stake or less keeps its seats, so within the bound nobody gains weight, as before. Both committees are
tallied, and operators of both must approve. Adopting first takes the close off the survivor's data and keyring, which is safe since every key but the standby has been erased.

**The transfer itself cannot be saved.** It has its receipt once the old committee commits it, when no newcomer need have it, and here every copy is destroyed. Holding the checkpoint back until the newcomers had the entries would
lose the same transfer in the same disaster. So `docs/operate/disaster.md` was wrong to say that a signed checkpoint frees the old committee from the bound: that takes the entries too. The loss is never silent.

`spec/handover/src/given_up.rs` models the rule. [R2](241-a-signed-close-decides-its-blocks.md) covers survivors that hold blocks of that close, or of a rival.

**Tests.** `survivors_that_have_a_checkpoint_but_not_its_last_blocks_can_go_on_by_accepting_loss` now also demands the refusal and the seats.
`newcomers_that_lack_the_end_of_the_last_epoch_recover_the_network_by_accepting_loss` goes on to adopt, pay, close and audit, on real processes.

**Cost.** A recovery's close may seat a member that had no seat.
