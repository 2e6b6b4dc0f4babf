# I5013. A `MsgId` that looked like a delivery's id hid a status

**Found by** a tester of ISO 20022. A bank's ids were like `P20270110-001`. Its enquiries about a rejected payment or a settled return got `PDNG` for good.

**Cause.** An `OrgnlMsgId` was taken for a delivery by its form alone.

**Fix.** An enquiry names a delivery only if the bank has an event with that id. An answer or a return still goes by the form, since it must never fall back on another payment.

**Cost.** One read of an event, for an enquiry with such an id.

**What stays.** In a network that was founded from an export, such an id may be an earlier network's delivery, and still gets `PDNG`.

**Test.** `a_message_id_that_only_looks_like_a_deliverys_hides_no_status`, in `gateway/iso_naming.rs`.
