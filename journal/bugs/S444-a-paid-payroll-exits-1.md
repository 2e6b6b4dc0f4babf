# S444. A payroll that has paid rows exits 1 in a new folder

**Found by** a tester of idempotency keys.

**How it showed.** It did so if the payer had too little for the rest, or if the host had a signing key that was replaced.

**Cause.** What the log had shown was put on record only after the checks of a new payroll. A question that was declined passed for an answer.

**Fix.** A payroll counts as unfinished once the log has shown a part. A question that cannot be signed or is declined leaves the key in doubt.

**Test.** The two that name it in `test_payroll_hosts.py`, in `sdk/faults`.

**Cost.** A first run with a wrong signing key exits 4 too.
