# 154. D5: one flipped bit in `trusted.checkpoint` poisoned the home, or erased the voting key

**How it showed.** With a bit flipped in the epoch, the node wrote epoch 65537 into `keys/` and `data/`. With one in the state root, it erased its key.

**Cause.** The file had no checksum.

**Fix.** It ends with its SHA-256. A node refuses a damaged one before it opens its store, and `trust renew` replaces it without touching keys or data that agree with the digest.

**Test.** `a_damaged_trust_file_is_refused_without_harm_and_a_digest_replaces_it`.

**Cost.** The file's layout changed. A damaged one needs the operator.
