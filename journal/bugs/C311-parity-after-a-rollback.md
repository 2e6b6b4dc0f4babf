# C311. After a rollback the new parity mended nothing

**Found** by a tester of the core. The last release's `verify` failed a sound home, and one rotten sector lost it receipts.

**Cause.** The fix of C201 changed the layout of a short stripe under the same name and format, so that release found no table.

**Fix.** A short stripe's parity begins with the very bytes that the last release writes. The 32 shards follow in a second part, which that release never reads. The layout in between was never released, and is not read.

**Test.** `parity_begins_with_the_very_bytes_that_the_last_release_writes`. `the_code_is_pinned` now reads both parts from one file, with the same digests.

**Cost.** A file's last stripe is encoded twice, and its two parts take up to about 290 KiB.
