# 393. Arguments about history and storage that needed no new fix

| Argument | Verdict |
|---|---|
| A member keeps its claim to the history when it moves its node key, or is seated again after a disaster | Fixed before. `Member::move_node` clears it, and [123](123-claims-after-a-disaster.md) has the disaster |
| A segment that is cut short locally is uploaded over the archive's good copy | Fixed in [119](119-overwritten-objects.md) |
| A witness without a state reports no blocks | Fixed in [125](125-a-witness-without-a-state.md) |
| A damaged checkpoint is not fetched again, and one that cannot be decoded is deleted | Fixed in [231](231-a-lost-checkpoint.md) and [392](392-a-checkpoint-that-is-not-understood.md) |
| A founding that is interrupted cannot be run again | Fixed in [134](134-steps-that-are-repeated.md) |
| A node once logged "the state is damaged" in 3,415 power losses | Not explained, and not seen again. That line means that a page failed its hash and was not used, so it costs a repair and no answer. The test rig undid writes while the node could still read, which would give it |
| K22: manifests and checkpoints grow without limit | A limit of capacity, which [the sizing guide](../docs/operate/sizing.md#what-grows-with-the-log) states, and `forget_pruned` lifts for manifests. A full folder stops the node as a full disk does, and loses nothing |
| K23: members can fill disks at no cost | True, and SECURITY.md says so. The state has quotas. A bound on the log takes fees or a quota on rate, which is a feature. A full disk loses nothing |
| `epochal audit` holds the state in memory | True, and [its guide](../docs/operate/auditing.md) says so. An audit that runs out of memory gives no verdict, so never a wrong one |
