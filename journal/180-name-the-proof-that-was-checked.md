# 180. M17: made-up signers were named as a proof

**How it showed.** `receipt verify` printed "from 96 validators" on a network of one.

**Cause.** The light client accepts the latest checkpoint's ledger head under any certificate, unchecked, and that certificate stayed in the
receipt.

**Fix.** `LightClient::relied_on` puts the checkpoint in its place. The command and the Rust SDK apply it to all that they return, and
Python does the same for receipts. A Java receipt holds no certificate.

**Tests.** `signatures_that_were_never_checked_are_not_named_as_a_proof`, and its like in Python.

**Cost.** None.
