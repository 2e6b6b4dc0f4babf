# I732. A message that was marked as a test moved money

**Found by** a tester of ISO 20022.

**How it showed.** A pacs.008 whose business header had the `BizSvc` `TEST`, as Fedwire marks its test traffic, placed a hold. A pacs.002 with that mark settled one.

**Cause.** Any service but an advice's was only noted. That one was known only in lower case, and only in the first `BizSvc`.

**Fix.** Each `BizSvc` is refused if one of its dotted parts is `test` or `adv`, in either case. The UETR stays free.

**Test.** `an_advice_or_a_copy_moves_no_money_and_leaves_its_name_to_the_true_one` and `a_payment_that_says_it_settles_otherwise_cannot_be_sent`.
