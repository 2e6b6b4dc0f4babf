# S5002. A damaged profile exited with 1 for a paid key

**Found by** a tester of the clients. It broke P263.

**How it showed.** A key had paid. A second host, whose profile or `ca_file` was empty or cut, exited with 1, which tells a script that it may pay again.

**Cause.** Any error with no `reason` was taken for a fault of the order. A batch that was cut short had the same flaw, and so had a bare amount on a host that lacked `minor_units`.

**Fix.** The default is turned round. Under a key, status 1 takes an answer about the key, or an error of the type `Unpayable` or `Malformed`. See [3450](../3450-a-no-takes-proof.md).

**Cost.** Under a key, a slip in a batch or in an operator's command now exits with 4. The message is the same, and `--dry-run` still exits with 1.

**Test.** `test_a_host_whose_files_are_cut_short_does_not_call_a_paid_key_failed`.
