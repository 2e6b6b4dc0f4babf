# 1214. Payers queue, anyone searches, and the ledger checks

**Problem.** A had 10 and owed C 100, C owed A 95, and nothing could settle.

A deal that several payers sign and a queue that a stranger resolves looked like two features. They are one: a leg is a queued payment that names the hash of its set. A queued payment's note also covers its sender's key, so that replacing a stolen key stops what the thief queued.

A netted payment as one movement would take A's statement through −90, which no reader can hold. It is two movements, and a set's credits all come first. Statements then needed no change, for twice the lines.

**Liquidity.** `cargo run --release -p epochal-client --example liquidity` has five days of 18,000 payments between 30 banks of uneven size. Each bank opens with a share of what it would need to pay everything at once, and a payment waits up to an hour.

| Liquidity | Value left unsettled: queued payments tried one by one | Netting, dropping the latest (ed2152b4) | Netting, dropping the smallest that ends the shortfall |
|---|---|---|---|
| 1% | 79.5% | 79.1% | 72.3% |
| 2% | 59.6% | 58.2% | 43.9% |
| 5% | 36.4% | 32.3% | 26.9% |
| 10% | 24.6% | 21.2% | 19.0% |
| 25% | 10.2% | 9.5% | 9.7% |
| 50% | 3.5% | 3.5% | 3.8% |
| 75% | 0.9% | 0.9% | 0.9% |

I expected netting to save most of the liquidity. Waiting does: netting only matters when money is scarce. A first run gave each bank at least its net outflow for the day, which is 52% of the whole, and netting then only took 2.9% down to 2.7%.
Payers here are independent, and payments that answer each other would favour netting more.

Bech and Soramäki drop the latest payment, because their queues are first in, first out. Ours has no order, and with amounts over four orders of magnitude that rule drops many small payments to reach a large one. The last column is kept. It is a
little worse at 50%, where there is hardly a gridlock to resolve.

**Not done.** The command's resolver reads the log from a given position at each run. A stranger can queue a false leg under a deal's hash, which hides that deal from resolvers; its parties can still settle it by position.
