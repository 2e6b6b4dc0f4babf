# 282. V3: a command that was given a digest read from before a receipt

What [168](168-the-position-is-merged.md) left of G7.

**How it showed.** After a payment, `balance --digest` took an older proof from a stale endpoint. So did a plain `balance` after a payment with `--digest`.

**Cause.** The option set the profile's trust file aside, and with it the position that is kept beside that file.

**Fix.** The position is used and kept all the same. Such a command may follow checkpoints that the trust file never hears of, so a renewal cuts back a
position from an epoch beyond both the old trust and the new.

**Tests.** `a_read_is_not_older_than_a_receipt_if_either_command_was_given_a_digest`. The helper in `exit_status.rs` now reads with a trust file of
its own, since one of its tests spoils the profile's position.

**Cost.** With a profile, `--digest` needs a folder that can be written, or `--trust-file`. It no longer escapes a position of a rival history: `trust renew` does.
