# 072. Holds: a heap in the state, and a bounded number of expiries

**Problem.** An instant payment needs a payee who can refuse, and a payer who learns the result within seconds. So money must be set aside,
and come back by itself. Three of our rules constrain that: only an entry changes the state, entries alone replay to the same roots, and
nothing that a member does may make one block's execution unbounded.

The options below were weighed by reasoning. Only the chosen ones were built.

## Finding what is due

| Option | Verdict |
|---|---|
| The payer asks for its money back | No queue at all. But a payer that is down leaves its customers' money locked, and its quota used |
| An ordered set in memory, rebuilt on loading | It needs its own roll-back, and a restart or a state sync would read up to 16 million holds |
| A timing wheel in the state | Its cursor cannot pass an empty second without an entry, so each block would scan from the last expiry |
| **An 8-ary min-heap in the state** | Chosen. It is rolled back, synced and certified with everything else. A change moves at most nine tickets. Holds of one duration arrive in order of deadline, so adding one seldom moves another |

The heap's array is also the free list: the tickets beyond the open ones name the free slots. So the table grows only with the holds that are
open at once, which is what the quota counts.

A block expires at most 512, oldest first. An idle network makes four blocks a second, so a member's whole default quota drains in under a
minute, and others' expiries can wait that long behind it. A hold is dead from its deadline whether or not its entry has come.

The account index replays a block in pieces when a page of the log ends inside it, and a bound for each call would have expired more in the
replay. So the state records the time of the last expiry, and a second call at that time expires nothing.

## Naming a hold

By its entry's position would be natural, but that needs a map from position to slot, which the dense state does not have. The id is the slot
and its generation. Our first thought was 32 bits each. One client could wrap a slot's generation in days, and an old acceptance would then fit
a new hold, so it is 24 and 40. Each slot remembers which of its last 64 holds expired, so that a late payee hears `hold_expired`.

## Payment against payment

A counter-transfer debits the payee. Had `Accept` named only the hold, anyone could have drained a service that accepts whatever arrives, by
offering a cent against a million. So `Accept` repeats the counter-transfer, and signs for it.

## Checking it

The checker's model knew only lone transfers. It now restates every rule of money, and takes from the log only what the ledger is free to
choose: a hold's number, the quotas, and how much stake has finished unbonding. The simulator holds each entry and each written record against
it, in every family. We put five bugs in the ledger, one at a time, and ran seeds 0 to 19 of `--family settlement`:

| Bug | Seeds that failed |
|---|---|
| A refused counter-transfer leaves the first leg made | 6 |
| A rejected hold stays open | 11 |
| A step of a hold is not counted on the payee's account | 20 |
| Redeeming leaves the supply as it was | 13 |
| A restart forgets that a member is frozen | 7 |

A two-phase payment is two requests and two waits, and [takes twice as long](performance-history.md#two-phase-payments) as a transfer.
