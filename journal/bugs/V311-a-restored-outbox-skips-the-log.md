# V311. One `--sign-to` makes a restored outbox skip the log

**Found by** a tester of the later fixes.

**How it showed.** An outbox came back from before the upgrade. After one request with no key had been signed for later, a key that the log had paid again.

**Cause.** [An older folder](../1900-only-a-nonce-is-a-tag.md) is read from its lowest reservation on, and signing drops the reservations below the floor before that has been noted.

**Fix.** Signing writes `since` before it drops any reservation. Python and Java sign nothing without a key in their outboxes.

**Test.** `a_restored_outbox_of_the_last_release_reads_the_log_though_it_first_signs_for_later`.

**Cost.** Each signing reads one more small file.
