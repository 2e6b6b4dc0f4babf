# G5006. Another program's void called a new order off (fixed)

**Found by** a tester of the gateway, in release 0.4.0.

**How it showed.** With `shares_client`, the command's transfer took a sequence of the gateway's block, and its user voided it. The gateway's next order got 402.

**Cause.** Any plain void of a request's sequence counted as a call-off, although no caller had been told of that sequence.

**Fix.** A void counts only for an order that has been put in the journal. Any other is signed again.

**Cost.** None.

**Test.** `a_void_of_a_sequence_that_no_caller_was_told_calls_nothing_off`.
