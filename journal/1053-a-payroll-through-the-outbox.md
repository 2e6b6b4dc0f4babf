# 1053. A payroll goes through the outbox

**Problem.** A file of over 1,024 rows was refused, with a message about bytes. Split by hand, 100,000 rows took 98 commands.

**Options.** The Python example signs everything first, and keeps it in one file. That takes one sync, but nothing else may sign for the client until it ends, and a second mechanism would have to be as safe as the outbox.
The outbox already pays once for a key through kills, races and lost sequences. So each part gets a key that follows from the payroll's name, and a register beside it ties the name to a digest of the transfers.

- The first part has the user's own key. Otherwise a file that was cut from 1,025 rows to 1,000 would pay again as a short batch.
- The digest is of the transfers, so that saving the file with other line ends is no edit.
- Without a key the name is the file's. Next month's file may have the same name and even the same rows, and reporting it as paid would leave a bank's customers unpaid. So a finished one is refused, not repeated.
- After a kill, people mend the file and save it under a new name, which no digest can see through. So a payroll without a key is refused while another is unfinished.
- A rerun sends every stored part again, so that each row's result comes from a receipt.
- The sequences are read once for 32 parts. A read for each part, made together, could return a floor that a neighbour had already passed.

**Times** of three runs each, with new rows and most of them to one account. Four validators and the command shared three cores of a machine whose load was about 70.

| Rows | Seconds | Memory |
|---|---|---|
| 10 | 0.09, 0.13, 0.14 | 24 MB |
| 1,000 | 0.09, 0.12, 0.15 | 25 MB |
| 10,000 | 0.15, 0.19, 0.24 | 26 MB |
| 100,000 | 1.5, 1.9, 2.0 | 49 MB |
| 1,000,000 | 16.8, 18.0, 18.6 | 250 MB |

Checking a million rows takes 1.0 s, and running a finished million again 3.2 s. A later million took 9.4 s, of which 3.4 s were the outbox's 4,896 syncs and 1,957 renames. Storing 32 parts under
one sync of the folder would save most of those. It was not done, since the format is shared with the SDKs and nobody waits on these seconds. The outbox keeps 42 MB for a million rows.
