# Q404. A caller without the account ended another's return or UETR

**Found by** a tester of the gateway.

**How it showed.** A valid pacs.004 was sent with the wrong caller's token. The right caller's then stayed rejected. Release 02233261 did not have this fault.

**Cause.** Only a rejection with the code `AG01` was kept from ending the key, and other flaws were found first.

**Fix.** Whatever the flaw, a key ends only if the caller has the account that would pay. Any other gets `RJCT` with no UETR.

**Test.** `a_caller_without_the_account_ends_neither_a_return_nor_a_uetr`.

**Cost.** None.
