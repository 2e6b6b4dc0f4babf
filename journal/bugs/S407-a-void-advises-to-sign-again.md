# S407. A void that lost advises to sign again

**Found by** a tester of the gateway.

**How it showed.** A fence had passed a gateway's order. The gateway signs that again itself, so whoever followed the advice would pay twice.

**Cause.** The command printed the SDK's words for a payment that loses its sequence.

**Fix.** It says what got the sequence, and that nothing was called off.

**Test.** `test_a_void_that_a_fence_has_passed_does_not_advise_to_sign_again`, in `sdk/faults`.

**Cost.** None.
