# X5002 and X5009. A large run could not be archived, and one slow read had a run sent again

**Found by.** A tester of the archive.

**How it showed.** A run of over 49 GiB needed more than S3's 10,000 parts. And if one read of the reading back timed out, the whole run was uploaded again.

**Cause.** Parts had a fixed size, and each attempt began with the upload.

**Fix.** Parts grow with the object. An attempt first reads back an object that the archive already has, and uploads only if that differs.

**Cost.** One more request for each run.

**Test.** `account_index::tests::a_run_that_the_archive_has_already_is_not_sent_again`. The size of parts has no test in the repository.

**What was considered, and what is left.** The reading back still begins anew after a failure.
