# Q505. A host resumed a payroll that another had finished from a shorter file

**Found by** a tester of the clients and connectors.

**How it showed.** The first host lost its link after one part. The second finished the key from a file with a hundred rows fewer, and so one part fewer. The first then paid its third part, and 52 rows were paid twice.

**Cause.** Each part's key guards that part alone, and only the folder's register tied the key to the whole file. [S408](S408-an-edited-payroll-on-a-second-host.md) was the same mistake, and its fix covered only the first part.

**Fix.** The rows' digest now takes a key of its own, after the first part and before any other is signed. A file with other rows gets no further. To send a resumed run's parts one at a time would not have stopped a part that was already in flight.
A folder that has lost that race counts its payroll as finished, so that its other batches are not held up, and exits 4.

**Tests.** `test_no_host_goes_on_from_a_file_with_other_rows`, in `sdk/faults`. The test of V406 counts the new request among those that a run stores.

**Cost.** One more request and round trip for a payroll of several parts.
