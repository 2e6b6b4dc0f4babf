# I204. A rejection that met a change of overseer could never be sent again

**Found by.** A tester of the ISO 20022 connector.

**How it showed.** A pacs.002 or a camt.056 was sealed a moment after the governors named an overseer. The ledger refused it, and each repeat got the same refusal.

**Cause.** The refusal was stored under the message's key, for good.

**Fix.** The gateway reads the directory again, and gives the order under the key's next number. It passes a number only once the ledger has refused it, so the message is still delivered once.
We first retried every refused answer, thinking of frozen accounts. A freeze does not stop an acceptance, so that rule was dropped.

**Test.** `an_answer_or_a_recall_that_meets_a_change_of_overseer_gets_through`.

**Cost.** Such a message takes two entries of the log.
