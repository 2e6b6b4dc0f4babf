# V403. Two new certificates stopped a profile while every node was up

**Found by** a tester of the fixes to trust and to `spare`.

**How it showed.** Three of five banks listed its credential, and two of them changed their certificates. Release 02233261 went on.

**Cause.** Since the fix of K214, two thirds of the committee must stand in for departed endpoints, and the other banks refuse the token.

**Fix.** A member stands in alone for a departed endpoint that had named it as its owner. The profile already took that bank's word at its old address, so no forger gains a voice, which `vouching` in `spec/` checks. To leave out the banks that refuse the token would have brought K214 back.

**Test.** `test_a_bank_stands_in_for_its_own_endpoint`, in `sdk/faults`. The scenario in which half of the stake must not stand in now cuts off the endpoint's own bank.

**Cost.** None. An endpoint that has named no owner still needs two thirds, as in K215.
