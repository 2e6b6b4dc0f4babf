# S5014. `submit_once` outlasted its deadline

**Found by** a tester of the clients.

**How it showed.** On a slow link, beside another signer, a call with a deadline of 3 s ran for 15 s.

**Cause.** The outbox gives its timeout to each step, as Rust's documents say. The other SDKs promise it for the whole call.

**Fix.** Their shared core ends the call one second after its deadline. That second lets a step which has timed out say why.

**Cost.** Calls that queue on one outbox for longer than their deadline now end as unknown, where they used to succeed late.

**Test.** `test_one_deadline_covers_all_of_an_outboxs_races`.
