# K5022. A public archive that is only down counts as searched

**Open.** A reviewer of the known issues found it.

**How it shows.** A search for an old receipt says `HISTORY_MISSING` while the public archives only fail to answer.

**Cause.** `find_receipt` in `public/requests.rs` passes over an archive that fails, and its caller cannot tell that from one which lacks the request. It should give `Unserved::Unsearched` then. That was not tried.

**Test.** `open_bugs::a_receipt_is_not_called_missing_while_the_public_archives_only_fail_to_answer` is expected to fail.
