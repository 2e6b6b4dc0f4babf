# I701. An advice, a copy and a payment that settles elsewhere moved money

**Found by** a tester who tried other schemes' messages.

**How it showed.** A pacs.008 with `SttlmMtd` `COVE` paid 500.00, and its true cover then got `AM05`. `INDA`, `INGA` and a header with `COPY` placed holds too, and returns ignored them as well.

**Cause.** The gateway checked the form of these elements, and nothing read their meaning.

**Fix.** Every element has a verdict in one table, from which the gateway is compiled ([2530](../2530-a-verdict-for-every-element.md)). Such a refusal ends no key. A payee's gateway accepts no hold whose message has one.

**Test.** `an_advice_or_a_copy_moves_no_money_and_leaves_its_name_to_the_true_one`, `an_advice_that_an_earlier_release_placed_keeps_its_status_and_cannot_be_accepted`, and the tests of `verdicts.rs`.
