# L5006. One malformed ISO 20022 message of 4 MB killed the gateway

**Found by** a tester of the gateway's limits. A message had 10,000 payments, and an element with a name of 300,000 letters in its business header. A gateway with 2 GiB aborted.

**Cause.** A flaw quoted the sender's text whole, and each transaction got a copy of any flaw in the envelope. The business header was also searched anew for each transaction.

**Fix.** `Flaw` cuts the middle out of its path and its text, so each has 600 bytes at most. The header is searched once for each message.
The same mistake was in two more places. The bound on what is copied counted neither the agents that come from the header nor an attribute's value, and now counts both.

**Cost.** None for a sound message.

**Test.** `what_each_transaction_gets_from_outside_the_document_is_short_however_long_that_was`, in `crates/iso20022/tests/messages.rs`.

The report also proposed a bound on the header's size. That would refuse a repeat for what lies outside its document, which [I312](I312-a-repeat-after-the-upgrade.md) forbids, and the work is linear without it.
