# Q306. A stored bundle was given up when it was first declined

**Found by** a tester of the SDKs. After a credential had lapsed for five seconds, a bundle that nobody awaited stayed unpaid, and pinned the floor.

**Cause.** Python repeated only a timeout, and Rust submitted once.

**Fix.** All three repeat every error but `SequenceTaken` and `CalledOff`, with a pause that doubles from 1 s to 8 s.

**Test.** `a_bundle_that_was_declined_is_sent_again_though_its_callers_have_gone`, in each SDK. Python's injects the error.

**Cost.** A bundle that is declined for good is sent every 8 s for as long as the program runs.
