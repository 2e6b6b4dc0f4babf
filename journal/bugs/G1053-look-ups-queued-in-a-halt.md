# G1053. In a halt, the look-ups of one key waited one after another (fixed)

**Found by** [a tester of the gateway](../3110-testing-the-gateway-and-the-treasury.md). No release had it.

**How it showed.** With a key file and no network, each look-up of a key waited ten seconds for every one before it, and only then got its 503.

**Cause.** The look-ups of one key take turns, and shared only a probe that found the key free.

**Fix.** Those who waited for a probe that fails get its error.

**Test.** `look_ups_of_one_key_in_a_halt_do_not_wait_one_after_another`.
