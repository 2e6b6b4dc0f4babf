# J601. Another order's key answered for an acceptance

**Found by** a tester of the gateway.

**How it showed.** One caller made a JSON payment under the key `iso20022/accept/0`. Another's pacs.002 for hold 0 then got `ACSC`, though nothing was accepted.

**Cause.** The fix of [Q603](Q603-an-acceptance-from-a-second-caller.md) looks that key up for every caller, and took whatever order it found for the acceptance. A caller's own order under that key was taken for it too.

**Fix.** An order counts only if its request accepts that very hold. Another caller's is otherwise ignored. If the caller has used the key itself, it gets `PDNG`, and is told to give a new `StsId`.

**Test.** `no_other_order_under_the_key_of_an_acceptance_answers_for_it`.

**Cost.** A repeat from a caller that no longer has the account reads the store once more.
