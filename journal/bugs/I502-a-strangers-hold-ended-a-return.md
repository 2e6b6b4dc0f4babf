# I502. A stranger's hold let one caller end another's return

**Found by** a tester of the gateway, as a lead.

**How it showed.** A pacs.004 was sent with the wrong caller's token, and the right caller's then stayed rejected.

**Cause.** A caller decided for the whole bank if it had any hold under the UETR, and anybody can place one.

**Fix.** Once a payment under the UETR has settled, only callers with a settled one decide for the bank.

**Test.** `a_strangers_hold_does_not_let_one_caller_end_anothers_return`.

**Cost.** None.
