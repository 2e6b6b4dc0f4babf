# 145. I12: whoever assembled the genesis could take a bank's opening balances

**How it showed.** The assembler put its own key in place of a bank's client key. That bank's `genesis install` passed the genesis, even with its own true file, and the assembler spent its balance.

**Cause.** `install` compared all of a founder's file but `client_key`, and compared nothing if it was given no files. The summary showed no keys, ceilings or owners.

**Fix.** A file's client key must be its member's first client. `genesis founder` keeps a copy of its file in the home, as `founder.json`, and `install` always checks that one. What no file
states (governors, ceilings, further clients, issuers, and who owns which balances, imported ones included) is the assembler's proposal, and the summary now prints all of it for the banks to agree on.

**Test.** `a_bank_refuses_a_genesis_in_which_the_assembler_has_swapped_one_of_its_keys`.

**Cost.** One more file in a founder's home, and a longer summary.
