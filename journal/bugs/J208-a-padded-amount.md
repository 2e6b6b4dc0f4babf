# J208. An amount that zeros padded was rejected

**Found by.** A tester of the gateway.

**How it showed.** `19.9900` EUR got `AM12`, and `000000000000000019.99` had too many digits. The schema takes both.

**Cause.** Both checks counted the digits that were written. XML Schema counts those of the value.

**Fix.** Numbers are checked, added and compared without their padding. The text is passed on as it came.

**Test.** `zeros_that_pad_an_amount_change_nothing_and_are_passed_on`. `an_amount_is_exact_or_refused` expected `2.500` to be refused, and now has `2.5010`.

**Cost.** None.
