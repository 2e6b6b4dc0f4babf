# L722. `epochal-lab merge` panicked on a file of offers that was cut short

**Found by** a tester of the lab, before any release had it.

**Cause.** Nothing compared the length of `offers.bin` with the records. The checker's threads panicked where the file ended, so such a run never passed, but the error did not name the file.

**Fix.** `merge` compares the lengths first, and exits 2 with both.

**Test.** `a_saved_file_of_another_length_is_refused` in `testing/lab/src/spool.rs`.
