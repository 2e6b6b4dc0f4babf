# J662. A run that is named too widely as lost pays its sound keys again

**Found by** the fixer of [J646](J646-lost-sequences-outlive-an-export.md), of which it is the rest.

**How it shows.** `lost_sequences` names more than is lost, by a slip or because it outlived an export. One request in that run is out of reach while a store is rebuilt. A later key of the run, which the log still has, is then paid again.

**Cause.** At the first request that no endpoint gives, the gateway gives up the rest of the run on the operator's word.

**Fix.** The setting is gone. [The ledger keeps each key](../2500-the-ledger-keeps-the-gateways-keys.md), so no entry need be read to keep one from paying again. The import of older keys goes without a request only for [a code that names the exact list](../2501-importing-a-gateways-old-keys.md).

**Test.** `a_run_that_is_named_as_lost_keeps_the_keys_after_its_first_missing_request`, which was an expected failure, `a_key_whose_entry_and_store_are_lost_gets_409_and_new_keys_pay_with_no_setting` and `a_code_gives_up_only_its_own_list_in_its_own_network`.
