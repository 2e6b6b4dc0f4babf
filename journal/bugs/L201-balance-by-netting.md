# L201. Refused sets gave away another bank's balance

- **Found by** a tester of the ledger. With a credential that only pays, 24 refused sets gave a balance to the cent.
- **Cause.** A payment of 2^64 − 1 to oneself passed the test of funds, and then overflowed. So `overflow` meant that the others were covered, and nothing settled.
- **Fix.** A set that pays one account 2^63 or more is refused before any balance is looked at. Whatever fails after that is `insufficient_funds`, with no index. This takes [protocol version 3](../1821-protocol-version-3.md).
- **Test.** `version_3::the_refusal_of_a_set_is_the_same_whatever_anothers_balance_is` compares two ledgers that differ in one balance.
- **Cost.** A set can pay an account half as much as before. One that would overflow a balance above 2^63 is said to lack funds.
