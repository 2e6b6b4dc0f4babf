# S316. Keys that 02233261 paid are paid again by a new folder

Found by a tester of the clients.

**How it showed.** A lost key paid again if it had (a) a hardware key and a deadline, or (b) a reference of its own.

**Cause.** (a) The random nonce hid the reference. (b) The request has no trace of its key.

**Still open.** (a) is fixed, since `used` records both the nonce and the reference. (b) is not: nothing tells such a request from one with no key. To doubt every like payment would stop a standing order that keeps its reference.

**Test.** In `sdk/faults`, `test_a_lost_key_that_an_earlier_release_paid_with_its_own_reference_is_not_paid_again` is expected to fail. `test_a_random_nonce_does_not_hide_an_earlier_releases_reference` shows (a).
