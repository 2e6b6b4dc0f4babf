# L5003. 200 slow readers killed the gateway (fixed)

**Found by** a tester of the limits, in release 0.4.0.

**How it showed.** Each reader of a long statement that read nothing held 3.9 MiB. Under a cap of 1.5 GiB the gateway aborted.

**Cause.** Only a `POST` was ever refused.

**Fix.** `reading.rs` charges each long answer to its caller until its last byte has gone: 256 MiB for a caller, and 512 MiB for all. A statement is charged before it is begun, so a refusal takes no work. The kernel already ends a connection that has taken nothing for a minute.

**Cost.** A caller can have 64 statements or 512 streams open. A short answer is not charged.

**Test.** `answers_that_are_not_taken_use_up_their_callers_share_and_no_more`.

**What is left.** An answer that is written in parts is charged what the tester measured, and not its true size. Answers of under 16 KiB, and those of orders, are bounded only by the connections.
