# V74. A client whose endpoints serve no reads cannot learn its sequence

Journal 1521 has the history and the cause.

**Fix, for the command's requests with no key.** The first design was to search the sender's receipts. That is not needed, since the endpoint that still answers gives a floor, for which too few vouch. After half of its timeout, `Client::sequences_to_try` takes that floor if enough endpoints hold the same log, and the sequence before has a receipt. So it is never far too high. If it is too low, the submission brings another request's receipt, and the command signs the next, as it always did.

**What stays open.** A payment under a key must know whether the ledger keeps tags, and how far to search for an earlier use. Those are state, and a forged answer could make it pay twice. The signers of Python and Java still read their first sequence as before, since they do not sign again by themselves.

**Test.** `a_payment_finds_its_sequence_while_most_endpoints_are_in_conflict`. `a_payment_under_a_key_settles_while_most_endpoints_are_in_conflict` is expected to fail.

**Cost.** One timer for each such request.
