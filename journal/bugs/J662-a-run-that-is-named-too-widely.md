# J662. A run that is named too widely as lost pays its sound keys again (open)

**Found by** the fixer of [J646](J646-lost-sequences-outlive-an-export.md), of which it is the rest.

**How it shows.** `lost_sequences` names more than is lost, by a slip or because it outlived an export. One request in that run is out of reach while a store is rebuilt. A later key of the run, which the log still has, is then paid again.

**Cause.** At the first request that no endpoint gives, the gateway gives up the rest of the run on the operator's word.

**Why it is open.** No fix was tried. Asking for each request takes ten seconds for every one that is really lost, and tying the setting to one network would cover only the export.

**Test.** `a_run_that_is_named_as_lost_keeps_the_keys_after_its_first_missing_request` is expected to fail.
