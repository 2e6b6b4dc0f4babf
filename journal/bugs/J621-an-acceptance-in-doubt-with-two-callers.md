# J621. With two callers, an acceptance that was in doubt never settled

**Found by** a tester of the gateway, who read the fix of [Q603](Q603-an-acceptance-from-a-second-caller.md).

**How it showed.** A store of 02233261 had a pending acceptance that might have been called off. At a gateway with two callers, the repeated pacs.002 got `PDNG` and was not sent.

**Cause.** The look-up for all callers passed the doubt on. A gateway with one caller gives such an acceptance anew, since a hold ends only once.

**Fix.** The look-up ignores an acceptance that is in doubt, so both gateways do the same.

**Test.** `an_old_pending_acceptance_that_is_in_doubt_settles_at_a_gateway_with_two_callers`.

**Cost.** None.
