# I702. A status or an enquiry about a recall or a return was taken to be about the payment

**Found by** a tester who tried other schemes' messages.

**How it showed.** `ACCP` about a camt.056 settled the recalled hold. An enquiry about a recall that was never sent got `ACSC`, and one about a settled return was told to send it again.

**Cause.** A reference was resolved by its UETR. Nothing read `OrgnlMsgNmId`, a status's `OrgnlInstrId` or `ClrSysRef`, or an `OrgnlMsgId` that did not look like a delivery's.

**Fix.** The sender's gateway checks each of those. An enquiry about a return or a recall is answered from that one's event or key ([2531](../2531-references-and-statuses.md)).

**Test.** `only_a_status_that_fits_a_payment_in_every_field_ends_its_hold` and `an_enquiry_about_a_return_or_a_recall_gets_that_ones_state`.
