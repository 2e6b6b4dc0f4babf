# 3321. What a credential that only pays may still learn

[K224](bugs/K224-neighbours-sequences.md) named three fixes that nobody had built. This entry has what became of each.

## A guess at a queued payment: fixed at the node

The earlier verdict was that the ledger cannot refuse the role, since it never sees a credential. That is true, and it hid the answer: the role exists only at nodes, so a node can refuse it.
A Byzantine node could let the guess through, but it could as well show the payment.

| Option | Verdict |
|---|---|
| Hide the index of a refusal | A right guess still settles, and resolvers need the index |
| Have a set quote each payment's signature, under version 4 | It is whole, but changes a request's form and every resolver |
| Refuse the role every `SettleNet` | It needs no read. But a service could then settle neither its own payment nor a deal to which it is a party, and the API of 0.3.0 allows both |
| Allow a set if one payment in it is the service's own | The service would queue a cent beside its guess |
| Allow it if each payment is from or to an account of the service's | A service that pays by an allowance owns no account, and a deal of three has a leg that is neither |
| **Read the entry at each position. It must be the service's own payment, or a leg of a deal with one of those** | Chosen |

The verdict follows from the positions alone, so it is the same for a right guess and a wrong one. One trap lies in it. A service can queue its guess at a whole deal, with another's account as the payer.
The ledger refuses that, but the entry has the deal's digest, and would match just when the guess is right. So only a request that was carried out counts.

A credential that reads all takes no new step, and a transfer of one that only pays takes one comparison. The reads are charged to the caller's own credit.

## Whether a hold is open: built, and not merged

Commit 998c603d gives each hold of version 4 its slot and generation under a keyed permutation of 52 bits. The secret lies in the heap, and comes from the salt. Old logs replayed to the same roots, and a transfer took no new step.
A stranger then gets `unknown_hold` for any number that it can guess, and its own numbers tell it nothing. A payee that comes late still gets `hold_expired`, which the first attempt had lost.

We had expected that to be most of the fix. But the commit's two new marked tests show that the service can still tell.

| What still tells | What it would take |
|---|---|
| The header's first leaf has the count of open holds, and is in every proof of a sequence | Another place for the table's counters from version 4 on |
| A hash in that proof changes when a hold resolves, and not when the same parties pay each other | Nothing that we know of. It is [H142](bugs/H142-hashes-that-change.md), whose argument covers any layout |
| The status has each member's open holds | Leaving them out for the role, which the API of 0.3.0 promises them |

So no rule of the ledger closes this part, and each step towards it has a price. Every hold would get a number of 16 digits, and every verifier that models holds would change. The permutation takes eight hashes, which were not timed.
A number must stay below 2^53 for readers of JSON, so a slot would have to be retired after 2^28 holds. That was not built. Three of the ledger's tests fail on the commit, since they expect the number 0 or equal numbers in two networks. No other crate's tests were run.

## Each supply: no new attempt

The API of 0.3.0 gives the role "balances of supply accounts" in so many words, and its clients prove a currency's decimals by that very record. So any fix stops a program that follows those documents, as the first attempt showed on four validators.
Refusing the record would not be enough either, by reading. The currencies' leaves have no salt, so the hash over them in any proof of the header confirms a guess at the supplies.
A whole fix would move the supplies to salted records under version 4, and make the supply optional in four SDKs. What it hides is one total for each currency, which names no client, so we judged that users would not plainly gain.
