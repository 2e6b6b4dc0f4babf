# R501. A payroll that was killed while it signed, and then voided, paid the rest

**Found by** a tester of the fixes to payrolls and to `verify`.

**How it showed.** Three of nineteen later parts had been signed. After their voids, the next run paid 16,384 rows.

**Cause.** The fix of Q507 learnt of a call-off only once it had signed the whole group. It also reported unsigned parts as called off on its own word, although another folder might have them in flight.

**Fix.** A run first settles the parts of a group that are signed. A call-off is now only a deadline that is long past, with which the other parts are signed, so the ledger ends their keys for every host. That leaves one rule for Q507 and Q508.

**Test.** `test_a_void_calls_off_the_unsigned_parts_of_its_own_group`, in `sdk/faults`.

**Cost.** Each part that is called off takes an entry.
