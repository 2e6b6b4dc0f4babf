# 966. T71: nodes from before and after T62's fix linked, and took each other for forgers

It was found by attacking the fix of [T62](820-votes-that-name-no-checkpoint.md), which caused it.

**How it showed.** A node of the new build was started with empty disks among three of the old. It linked to them, and followed their checkpoints. But it logged "a peer sent something false" of each honest peer again and again, and waited for a state that it could never verify.

**Cause.** What a vote signs had changed, and the wire version had not.

**Fix.** The wire version is 6, and 5 is not spoken. The hello fails, and the log gives both versions.

**Test.** `wire::version_5_is_not_spoken` fails without the fix. A test in `p2p/tests.rs` already shows that nodes with no version in common do not link.

**Cost.** None. Version 5 was never released.
