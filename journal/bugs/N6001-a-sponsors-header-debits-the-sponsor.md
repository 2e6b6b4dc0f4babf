# N6001. A participant's payment leaves its sponsor's account, past its caps (open)

**Found by** a tester of the clients and connectors, on 50ad08cc. It breaks the scheme's guide, by which a payment leaves the participant's account if `InstgAgt` or else `DbtrAgt` names it.

**Harm.** Tier 1, unless the guide is what is wrong. The sponsor pays in its participant's place, and the participant's balance and caps do not bound that. A sponsor's systems will usually put their own BIC in the header.

**Steps.**

1. Start two banks. A sponsors a participant, whose account has 500.00. Cap that account at 100.00 for each payment and each day, with `limit cap`.
2. Send A's gateway a pacs.008 of 2,000.00 to B, whose `DbtrAgt` is the participant. Put it under a business header whose `Fr` is A, or give it A as `InstgAgt`.
3. B accepts it. The 2,000.00 leave A's own settlement account.

**Control.** With no header and no `InstgAgt`, it gets `AM14`.

**Cause, by reading.** `first_agent` (iso20022/src/transaction.rs) takes the first agent that is present, and the header fills `InstgAgt`. Its comment suggests that this is meant.

**Proposed fix, not built.** If `InstgAgt` is the sponsor and `DbtrAgt` is its participant, debit the participant, or refuse the message as ambiguous.

**Test.** It has none yet. [3401](../3401-testing-the-scheme-and-the-deployment.md#how-the-steps-are-set-up) says how the steps are set up.
