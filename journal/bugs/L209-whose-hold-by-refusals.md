# L209. Refusals told a stranger which banks a hold was between

- **Found by** a tester of the ledger. Six sealed rejections each named both banks of 8 of 8 holds.
- **Cause.** The recipients were tested before the sender's right to the hold.
- **Fix.** `not_payee` comes first. This takes [protocol version 3](../1821-protocol-version-3.md).
- **Test.** `version_3::a_stranger_to_a_hold_gets_the_same_refusal_whichever_banks_it_is_between`.
- **Cost.** One cached read for a sealed acceptance or rejection. A stranger can still tell whether a hold's number is open.
