# 1930. A caller without the paying account ends no UETR

**Problem.** Since entry 1740, `AG01` ended a payment's key, so a message that went to the wrong caller could not be paid by the right one. A tester noticed that a test had stopped showing this.

**Choice.** `AG01` is about the caller, and not the payment. It now has no UETR beside it and ends nothing, as for a caller that may only read. If the key already has an order or an end, that decides instead.
Keeping the end and documenting it would have broken what release 02233261 allowed. `a_bad_message_or_a_caller_without_the_right_moves_nothing_and_is_told_why` shows it again.

**Limit.** Such a caller still ends a key with a transaction that has another flaw, which is found first. That includes a return of a payment that it cannot see.
