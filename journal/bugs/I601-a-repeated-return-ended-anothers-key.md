# I601. Repeating a return that was rejected for one caller ended another's

**Found by** a tester of the gateway, as a lead.

**How it showed.** A caller's pacs.004 was [rejected for it alone](I503-a-rejected-return-was-paid.md), and it repeated that once it had been paid under the UETR too. Another caller's sound return with the same `RtrId` then got `RJCT`.

**Cause.** The repetition found the old rejection. By then the caller had a payment, so the gateway took that for a new verdict, and entered it for the whole bank.

**Fix.** A return that stands rejected for its caller alone is answered so, and ends nothing more.

**Test.** `repeating_a_return_that_was_rejected_for_one_caller_does_not_end_anothers`.

**Cost.** A flawed payment or return looks up one more key.
