# 405. U10: a waived checkpoint was kept with 4 MiB of signatures

Found by attacking the fix for [D6](179-d6-a-signed-genesis.md).

**How it showed.** The parent of a waived checkpoint was gone, so its signatures could not be checked. A peer padded them to the size of a message, and the node kept that, to serve in answers too long for a link.

**Cause.** D6's fix bounded the signatures of genesis alone, and a waiver made a second checkpoint that is kept unchecked.

**Fix.** Backfill keeps no checkpoint whose signers are more than a committee can have, and bans its sender.

**Test.** `no_checkpoint_is_kept_with_padded_signatures_though_it_is_waived`.

**Cost.** None.
