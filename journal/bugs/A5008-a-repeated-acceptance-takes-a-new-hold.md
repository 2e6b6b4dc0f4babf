# A5008. After an export, a repeated acceptance settled another hold (fixed)

**Found by** a tester who checked a record of calls against the promises, in release 0.4.0.

**How it showed.** An acceptance of hold 0 got 202 in a halt. Its repeat in the new network settled that network's hold 0.

**Cause.** A hold's number named no network, and the export has no tag for a key that never reached the log.

**Fix.** That of [G5019](G5019-an-old-id-returns-another-payment.md). The repeat gets 400, or 409 if the old network had used its key.

**Cost.** As for G5019.

**Test.** `an_id_of_an_earlier_network_names_no_payment_and_no_hold`, and the test of `json/ids.rs`.
