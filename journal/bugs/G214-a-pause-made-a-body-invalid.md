# G214. A pause turned the repetition of a paid order into 400

**Found by** a tester of the gateway.

**How it showed.** The gateway was paused for 11 s between a call's headers and its body.

**Cause.** The timer counted the pause, and a late body was called invalid. In ISO 20022 it got `RJCT`.

**Fix.** A body that is late or cut short gets 503 in both interfaces. That timer, and those for a greeting, a webhook and the store, count only the time for which the gateway ran.

**Test.** `a_body_that_does_not_come_whole_gets_no_verdict`, and `a_pause_uses_up_one_step_and_a_silence_all_of_them`.
