# 281. V2: two of the Python examples paid twice when two ran at once

**How it showed.** Two runs of one payroll each paid it. Two payment services with one database, as during a rolling restart, paid an invoice
twice.

**Cause.** A payroll looked for its signed file, asked for a sequence, and then renamed its own file over the other run's. The service's lock was for
threads only. Two processes chose one sequence, and `REPLACE` deleted the row of the payment that had it, so that its name was new again.

**Fix.** A payroll links its file into place, which fails if there is one, and sends what is then there once the folder is synced. The service
reads and signs inside one write transaction.

**Tests.** `test_two_runs_of_a_payroll_at_once_pay_once` and `test_two_services_with_one_database_pay_once`.

**Cost.** Services that share a database take turns at it.
