# G622. A refused return was told of holds

**Found by** a tester of the clients, as a lead.

**How it showed.** `epochal return` by the wrong client said "only the payee of a hold may accept or reject it".

**Cause.** Returns came to share the refusal `not_payee`, and its text stayed.

**Fix.** The text names returns too.

**Test.** `a_return_by_another_client_is_refused_in_words_that_fit_a_return`.

**Cost.** None.
