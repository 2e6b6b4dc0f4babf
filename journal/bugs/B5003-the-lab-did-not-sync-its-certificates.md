# B5003. After a power cut, no deployed node of the lab started (fixed)

**Found by** a tester who cut the power of every host, 50 s after founding.

**Cause.** The lab wrote each node's certificate, its genesis and its archive's marker without a sync. The node then blamed the key for a certificate that was empty.

**Fix.** The lab syncs all three, and the error says that the file is empty. Among the product's own commands, the evidence of a conflict and a localnet's profiles were written without a sync too, and now have one. A localnet's gateway settings and the files that give its address are written at each start or are only for a trial, and were left.

**Test.** `a_chain_that_a_power_loss_has_emptied_is_not_blamed_on_its_key` covers the error. The syncs have no test, and the power cut was not repeated.
