# Q309. A slip in a profile showed only at a failover

**Found by** a tester of the SDKs. A spare endpoint lacked `http://`. The gateway started, and when its first endpoint paused it rejected the repeat of a settled payment.

**Cause.** A bad URL, credential or certificate was reported only when a call first went there. This entry is of the profile, and not of what the gateway makes of such an error.

**Fix.** The command and the gateway check each endpoint, with its token and certificates, when they read the profile. Python checks its URLs when it connects, as Java did. A Rust program can call `Options::check_endpoint`.

**Test.** `test_a_slip_in_a_spare_endpoint_is_refused_at_once` and `test_a_certificate_that_was_cut_short_is_refused_at_once` in `sdk/faults/test_trust.py`.

**Cost.** Each command parses its certificates once more.
