# I315. The expired cent of a stranger answered an enquiry

A tester of the ISO 20022 fixes found it. A pacs.028 got `RJCT AB05` beside a UETR under which the bank then paid.

**Cause.** Any lone hold with sealed details was taken for a received payment.

**Fix.** An enquiry counts only delivered payments, unless it names the delivery.

**Tests,** in `gateway/iso_doubts.rs`: `a_hold_that_was_never_delivered_answers_no_enquiry`.

**Cost and limits.** An enquiry opens each candidate. A hold still counts if the gateway lacks its key, or if it carries a true payment, which the inbox then shows. A bank that names its own message in `OrgnlMsgId` is safe from both.
