# 152. A6: a node that lost its disk fell back to an anchor that had expired

**How it showed.** A node that was off for a second lost `data/` and `keys/`, and never came back, since the network was older than the trusting period.

**Cause.** `trusted.checkpoint` was written once. All later trust was in the two folders.

**Fix.** The file holds the node's whole trust (`replica/src/trust.rs`), and is replaced at each checkpoint, before the disks. That also replaces the keyring's note of the last close
that it witnessed, and the reading back of checkpoints at a start. If the write fails the node goes on and tries again each second, and a start can follow the disks.

**Test.** `a_node_that_loses_its_data_and_its_keys_starts_from_its_latest_checkpoint`.

**Cost.** One synced write in each epoch. With 150 seats it is about 60 kB for a validator, and up to a trusting period's checkpoints for an observer. The file's layout changed.
