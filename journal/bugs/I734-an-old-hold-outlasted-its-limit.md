# I734. A hold from before an upgrade settled after its message's limit

**Found by** a tester of ISO 20022.

**How it showed.** A gateway of 486dc0ef placed a payment with an `RjctTm`, for its usual hour. Both gateways were upgraded, and an acceptance after that time settled it. A payer that has yet to upgrade has the same effect.

**Cause.** Only the payer's gateway read the limit, when it placed the hold.

**Fix.** If a hold outlasts the `SttlmTmReq` of its message, the payee's gateway gives the acceptance that limit as its deadline. So the ledger's time decides. The ten seconds of `INST` are not applied so, because the payer may have given `?expires_in=`, which the payee cannot see. An acceptance in JSON reads no message, and is not bounded.

**Test.** `a_hold_that_an_earlier_release_placed_is_not_accepted_after_its_messages_limit`.
