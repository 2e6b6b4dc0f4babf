# 2500. The ledger keeps the gateway's keys

## The problem

A gateway's key lived in its store and in a nonce in the log, and the ledger never checked it. So a key paid again whenever both were out of reach: after an export ([A501](bugs/A501-a-gateways-keys-after-an-export.md)), or after a waiver ([J662](bugs/J662-a-run-that-is-named-too-widely.md)). Each earlier fix had added a setting by which the operator accepted that, against P72 and P77.

Each order now has a ledger tag, as the command's keys have had since protocol version 3. That costs 71 to 81 bytes of state for each order, for good. A double payment outranks that cost.

## The bits of the tag

Tags can never change, so three forms were weighed.

| Form | Verdict |
|---|---|
| The old nonce, and 64 new bits | Every old request whose store was lost would need a second, shorter tag, and every new order a second look-up |
| The old nonce alone | With 10^9 keys, two collide with a chance of 3% |
| **The old nonce, and the 46 bits that the old deadline held** | 110 bits: with 10^12 keys, two collide with a chance of 4 × 10^-10. A request of 486dc0ef shows its whole tag, unless it had a deadline of its own |

The third was taken. Eight of its bytes follow from the key alone, so an index can still notice a renamed caller.
A key that is made from a hold's number has the network's id mixed into its second half. Such keys are now all shared ones, which no JSON caller can give, so the guess of [J661](bugs/J661-a-payment-under-a-holds-key.md) is gone.

## Who waits for the log

An empty store used to read every request of its client before it signed. Now an order is simply signed, and a repeat leads to the first request. The read goes on behind it, and passes what no endpoint has. Three things needed care.

- **A look-up** may say 404 only if the key is free. While the store lacks any request, the gateway asks the ledger with a late void, which takes an entry. Dropping the index altogether would have been less code, but each ISO 20022 payment looks up one key, and would then take two entries on every network. It does so now only after an export or a waiver.
- **A renamed caller** has other tags, so only the index can stop its repeat. Letting orders pass the read would have quietly dropped that guard. So the ledger keeps a well-known tag for each caller that came while no other had left, and only callers without one wait.
- **A pending order may itself be a repeat,** with another body. It must not give the true body 422, so that call waits for its outcome.

After 20,000 orders, the first order on an empty store took 0.10, 0.11 and 0.14 s, against 2.6, 2.8 and 2.8 s with 486dc0ef. That was one validator on four cores of a busy machine, and a test build against a release build. A caller without its tag still waits: 3.2 to 3.8 s after 10,000 old orders and their imports.

The first import must read the log, but every release of the gateway fenced before it signed, and a fence has one sequence in 131,072. So it reads one receipt for each such step until it finds a fence.

## What it costs

A repeat under a used key may now get an entry that does nothing, before its 409 or 422. P160 said that such a call sent nothing, and now says that it sent nothing that can be carried out. Asking first would have kept the old words, at two round trips for every order after an export, and the question is an entry too.

A request gets no entry once the bank's quota of tags is used up. Its order stays pending, and `/health` fails until that order has gone through. That was checked by hand, on a build whose free quota was 5. No test covers it, since the real one is over four million. The first version passed `/health` for a second after the refusal, because a sweep with nothing overdue cleared the fault.

The lock and the fences are unchanged. They still make a 404 final.
