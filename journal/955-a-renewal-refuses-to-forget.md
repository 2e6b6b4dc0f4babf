# 955. BUG: V75, `trust renew` forgot a position that its endpoints had not reached

What [V71](876-a-renewal-forgot-a-true-position.md) left.

**How it showed.** A payment got position 2, and the trust file was lost. The renewal's endpoint was behind, so the position was forgotten. The next read was at position 1.

**Cause.** Endpoints that are behind give the same answers as true ones after a rival history. The renewal guessed that it was a rival.

**Fix.** It no longer guesses. It fails, and changes neither file, unless the operator adds `--forget-position`. A position of an epoch that the new trust has seen close needs no flag, since
that checkpoint says where the epoch ended.

An old trust that followed a rival is not taken as proof that the position is the rival's. A command that was given a true `--digest` raises the same file.

**Tests.** `a_read_is_not_older_than_a_receipt_if_no_endpoint_has_the_position_during_the_renewal`, which was expected to fail, and `an_unproved_position_is_forgotten_only_on_request_or_if_a_close_rules_it_out`.

**Cost.** A client that has read further in a rival history than the true log goes, or beyond a close that a disaster recovery gave up, needs the flag. Whoever adds it for a true position
can then read from before it. `SeenFile::renew` has a fourth argument.
