# I501. A message that named its bank's new BIC got `RC01`

**Found by** a tester of the gateway, as a lead.

**How it showed.** A payment that was sent just after the change was rejected for good.

**Cause.** The verdict came from a copy of the directory that was older than the change.

**Fix.** Before a payment, an answer, a return or a recall is rejected for its agents, the gateway catches up, reads the directory again, and judges it once more.

**Test.** `a_message_may_name_its_banks_new_bic_at_once`.

**Cost.** A flawed payment waits for one more round of questions to the endpoints. A good one waits for none.
