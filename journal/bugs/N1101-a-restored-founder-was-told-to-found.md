# N1101. A restored founder was told to found again

**Found by** a reader of the manual.

**How it showed.** A founder with a `bank.toml` restored its home from the files that the manual says to back up. `bank run` could not read `founder.json`, or with that file advised `genesis founder`.

**Cause.** The backup has no `trusted.checkpoint`, and a home without one was taken for a new founder's.

**Fix.** Installing a genesis erases the founding key and writes a profile. A founder's home that is in that state and has no checkpoint now waits for `trust renew`, and goes on once that has run. The test is of the home's own files, since `papers/` may have been lost too.

**Left.** A bank that joined still tries to join anew, which fresh invitations allow. Its profile proves nothing, since `join` writes that before the checkpoint.

**Test.** `two_banks_found_a_network_over_tls_and_a_third_joins_it_through_kills` restores a founder, and runs the command that it is advised to.
