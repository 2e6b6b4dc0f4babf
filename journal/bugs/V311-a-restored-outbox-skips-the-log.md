# V311. One `--sign-to` makes a restored outbox skip the log

**Found by** a tester of the later fixes.

**How it showed.** An outbox came back from before the upgrade. After one request with no key had been signed for later, a key that the log had paid again.

**Cause.** [An older folder](../1900-only-a-nonce-is-a-tag.md) is read from its lowest reservation on, and signing drops the reservations below the floor before that has been noted.

**It is open,** and no fix has been tried. `sign_and_reserve` should write `since` before it drops any.

**Test.** `a_restored_outbox_of_the_last_release_reads_the_log_though_it_first_signs_for_later`, which is expected to fail.
