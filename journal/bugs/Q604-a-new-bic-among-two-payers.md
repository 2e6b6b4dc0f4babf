# Q604. With two payers under a UETR, an answer that named a new BIC got `RJCT`

**Found by** a tester of the gateway.

**How it showed.** The same pacs.002 settled two seconds later.

**Cause.** The payment was chosen by an old copy of the directory, before the fix of [I501](I501-a-new-bic-was-rejected.md) could read a new one.

**Fix.** If no payment fits the banks that a message names, the gateway catches up, reads the directory again, and chooses anew.

**Test.** `an_answer_may_name_the_new_bic_of_one_of_two_payers_at_once`.

**Cost.** Each answer and recall has its agents checked once more.
