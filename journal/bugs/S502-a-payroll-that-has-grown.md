# S502. A finished payroll passed for the start of a longer one under its key

**Found by** a developer who followed a tester's lead.

**How it showed.** In the code. If a payroll of 2,048 rows had finished, a new folder would run 2,049 rows under the same key, pay the last, and report all as paid. The first folder would refuse the file.

**Cause.** More rows change no part of a payroll whose last part is full, and only a payroll with no key put its end in the log.

**Fix.** A payroll of several parts now puts the digest of its rows in the log, which refuses the longer file. A record of its end was built too, and dropped for that. A single part has no digest, so a payroll can still resume after exactly 1,024 rows, as it does after a short batch.

**Test.** `test_a_finished_payroll_with_a_key_is_refused_in_a_new_folder_once_it_has_grown`, in `sdk/faults`.

**Cost.** None beyond the digest's entry.
