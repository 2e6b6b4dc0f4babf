# Tags in the gateway's requests

## The problem

The log did not show an order's key. A gateway whose store had gone back matched a repeated order to a logged request by their likeness, and that guess had been patched several times.
Testers then found a dozen more ways in which it paid twice or changed an outcome (G202, G205 to G208, G210, G215, G217, E203, E214, K206).
The rule is now that the log alone says what became of each key. It had to work under protocol 2, with no new ledger rule.

## Where the tag goes

A request may end in a deadline and a nonce, of 64 bits each. A deadline in the years 9000 to 9600 means none, and has 54 free bits.

| Request | Bits of the key alone | Bits of the key and its owner | Other |
|---|---|---|---|
| An order with no deadline | 64 | 46 | |
| An order with a deadline | 32 | 32 | |
| A call-off | 64 | 46 | Its deadline is before 1973 |
| An ending | 64 | 46 | A code of 8 bits |

**Are 64 bits enough?** Only for orders with a deadline, which have no more. A key is matched against the forgotten requests alone, and not against all that were ever signed.
With 10^8 forgotten orders that have deadlines, a new key matches one with a chance of 5 × 10^-12. With 110 bits it is 8 × 10^-26.

**What a false match does.** The order is compared with the request, and differs, so it gets 422 and nothing is sent. A false 200 needs the same accounts, amount, reference and deadline too.
`GET /v1/orders` has no body to compare, and a caller could search for a key that matches another caller's 64 bits. So it shows such an order only to a caller that has its account.

**What others learn.** A reader of the log sees that the client uses a gateway, and can test a guess of a key or of a caller's id. The default reference already allowed that.
No secret can prevent it, since none outlasts both the store and the signing key. One in the configuration would be one more thing whose loss frees every key.

## Options that were dropped

- **A hash of the body in the tag.** This was the first plan. It would let a validator that guesses a key, such as a UETR, test guesses of the sealed details. It would also take bits that an order with a deadline cannot spare.
  The gateway reads the order back from the request instead, and opens its details. Without the bank's key it answers 409.
  Two spellings of one request, such as a BIC and its account, then count as one order.
- **A tag of the key alone.** It would survive any rename, but two callers' like orders under one key would become one.
  A caller has an `id` instead, and part of the tag leaves it out, so that a rename with no `id` is still noticed.
- **A second request that carries a longer tag.** The ledger may run either of two requests without the other.
- **A tagged void for a call-off.** After a lost store, the answer would have no accounts or amount. The order itself, with a deadline long past, is refused as late and leaves all its terms in the log.

## Requests from before tags

A random nonce looks like a tag. So the mark is on the fence: a gateway of 02233261 always fenced first, and only what follows a fence with no mark may be an order with no tag.
Those requests are all kept, and a 409 names them all. What the command signs after a marked fence is no order, and casts no doubt.

What 02233261 left out of the log stays out. If its record of an order is lost, an order that it called off is carried out when it is repeated, and one with its caller's reference is not found by its key.

Format 2 keeps the layout of orders, so the migration rewrites one row, the counter. A gateway of 02233261 that still runs cannot read that, and answers 503.
A store that had strays reads them again, since format 1 dropped some.

## Cost

Each request has 16 more bytes, which do not compress, and takes two short BLAKE3 hashes on a signing thread. A store with no strays reads one row fewer for each order.
A key that the store does not know costs a read of the ledger before it gets 400, 403 or 404.
