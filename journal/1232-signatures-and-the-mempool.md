# 1232. Cached keys stay; verifying once and cheaper queues do not, yet

**Without IFMA.** `ed25519-zebra` decompresses every key again for each batch. `commonware-cryptography` has the same equation on the same arithmetic, and takes keys that are decompressed, so a node keeps them.
The reference still confirms every rejection, and the differential tests cover all three verifiers. These are µs a signature, from one run of `verify_cost`, which alternates them on each batch:

| Batch | zebra | **Cached keys** | IFMA |
|---|---|---|---|
| 16 | 21.3 | 17.4 | 7.9 |
| 256 | 12.7 | 10.7 | 4.7 |
| 1,024 | 9.9 | 8.5 | 2.8 |
| 4,096 | 9.9 | 8.6 | 2.4 |

Decompressing the signature's own point takes about 3.8 µs of the rest, and we know of no well-kept library that does it in AVX2 lanes. With IFMA, a block's check was already at the library's floor.

**Built, and taken out.** Each pair ran side by side, with one validator at 8,000 a second, on the loaded machine of [1231](1231-what-a-message-costs.md). With N validators the gains are an Nth of these.

| Commit | Change | µs a transfer, before | After |
|---|---|---|---|
| a10826f5 | A node remembers the requests that it verified for its clients, and does not verify them again in a block | Workers: 16.7, 15.6 | 7.8, 9.4 |
| 1e1d2638 | The fair queues are rings with hashed keys, and not B-trees | Ordering thread: 19.6, 20.0 | 16.7, 18.2 |
| d8c0e32e | The pool is one hash table | Not measured | |

With the three together, `censors_that_stuff_the_leaders_of_twenty_validators_hold_no_transfer_for_five_seconds` failed on two of three successive versions of the rest of the code. Its longest wait, in seconds, with eight other seeds:

| Without | 4.4 | 4.2 | 4.5 | 4.1 | 4.9 | 4.2 | 4.5 | 4.1 |
|---|---|---|---|---|---|---|---|---|
| With | 4.5 | 4.5 | 3.9 | 4.2 | 4.8 | 4.2 | **6.3** | **6.3** |

That may be chance, since the scenario is near its limit anyway. But the cause was not found, so they are out. The first suspect is the ring, which serves flows in the order of their arrival and not of their keys.
The cache has not been tried alone. On one of those versions `a_validator_that_is_slow_at_signatures_never_replays_and_votes_soon_once_it_is_needed` failed too, and was not run there without them.

**Also tried.** Finding a compact body's differences a word at a time took 30 ns in place of 68 with empty references, but 51 in place of 40 with random ones. It was not kept.

**What is left on the ordering thread** is about 3 µs for each call that the node takes itself, in a dozen parts of 0.1 to 0.4. To get near 0.2, admission must leave that thread.
