# G621. A return got `ACSC` for another caller's like one

**Found by** a tester of the gateway, as a lead.

**How it showed.** Two callers had each been paid, by different banks, under one UETR. Both sent a pacs.004 with the same `RtrId` and amount, and no agents. The second got `ACSC`, though its own payment was not returned.

**Cause.** A repeat is looked for among all the bank's payments, since its caller may since have lost the account.

**Fix.** If the settled return is of a payment that the caller does not have, and the message also fits one that it has, the answer is `PDNG` and `AM05`, and asks for another `RtrId`. It is not `RJCT`, since the message may be a true repeat.

**Test.** `a_return_is_not_said_to_have_settled_because_another_callers_like_one_has`.

**Cost.** One more search, only for a repeat from a caller that lacks the payment.
