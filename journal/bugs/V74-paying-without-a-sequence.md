# V74. A client whose endpoints serve no reads cannot learn its sequence

Journal 1521 has the history and the cause.

**Fix, for the command's requests with no key.** The first design was to search the sender's receipts. That is not needed, since the endpoint that still answers gives a floor, for which too few vouch. After half of its timeout, `Client::sequences_to_try` takes that floor if enough endpoints hold the same log, and the sequence before has a receipt. So it is never far too high. If it is too low, the submission brings another request's receipt, and the command signs the next, as it always did.

**What stays open.** A new folder must learn that the ledger has all of its client's keys. That is state, and a forged answer could make it pay twice. A folder that has learned it now pays under a key as the command does with none ([2510](../2510-import-old-keys-once.md)). The signers of Python and Java still read their first sequence as before, since they do not sign again by themselves.

**Test.** `a_payment_finds_its_sequence_while_most_endpoints_are_in_conflict` and `a_used_outbox_pays_under_a_key_while_most_endpoints_are_in_conflict`. `a_payment_under_a_key_settles_while_most_endpoints_are_in_conflict` is expected to fail.

**Cost.** One timer for each such request.
