# 3280. Checking the gateway's promises, and its last remainders

A tester who wrote none of the gateway or the follower compared their promises with those of 0.3.0, read the last fixes, and extended `bench/day`.

## What has become weaker

| In 0.3.0 | Now | Why |
|---|---|---|
| P160: a *stored* order is sent until it has an outcome | One that *got 202* is | [No write comes before sending](2780-gateways-share-no-lock.md), as was ordered. A caller could rely only on a 202 before, too |
| P160: a 409, a 422 or another 4xx sent nothing | It sent nothing that can be carried out | [The ledger keeps the keys](2500-the-ledger-keeps-the-gateways-keys.md), as was ordered, so finding a key's first order takes an entry |
| A repeat got its outcome from the store, even in a halt or after a waiver | It can get 202 in a halt, and 409 if its entry is waived | The same. Neither answer is false, and no key pays again |
| P162: a gateway fences after each start, and whenever its store may have gone back | Only one with a folder fences, when it starts | A look-up's probe takes the fence's place. **It did not cover a store that goes back under a running gateway,** which nobody had ordered. That is [G1102](bugs/G1102-paid-after-a-404-and-a-restore.md), and is fixed |
| `?expires_in=` counted from the commit | From the message's own time | A time limit must hold through a halt (P170) |

P72 to P78, P161 and P163 to P166 are the same or stronger. The follower is new.

## The remainders

| From 2863 and 3003 | Verdict |
|---|---|
| A search can miss a transfer after a restore | True, and two more reads had the same mistake. [G1101](bugs/G1101-a-restore-between-two-reads.md), fixed |
| A page got 503 after a crash of PostgreSQL | The fix had the wrong cause and missed some reads. [G1104](bugs/G1104-reads-after-the-database-failed.md), fixed |
| A day's end is not in `/v1/events` | Built, as `through` |
| A queued pacs.009 that ends unpaid sends no message | [G1103](bugs/G1103-no-message-ends-a-queued-pacs-009.md), open, with a marked test |
| Polling a sibling stalls an order | [3102](3102-the-gateways-remainders.md) paced the probes, with a test. `bench/day` now has four callers poll four gateways for a key in flight, and each such order settled |
| Reads around a waiver are slow once events are pruned | No bug. The feed first gives every endpoint ten seconds to find the entry, since one may still have it. The answer is right, and the guide says that such calls are slower |
| The lab's checker does not know key books | No bug in the product. The lab sends no request for a book, and `bench/day` and `bench/soak` check those |
| One run of `bench/gateway` failed for an unknown reason | Its output is lost, so it cannot be traced |

The comment at `key_file` says what it gains, why it is off, when to turn it on, and where the journal has it.

## A day's end among the events

[3150](3150-testing-the-scheme.md) kept it out for two reasons: a new kind of item would break readers, and it has no place in the log to be its cursor.

| Option | Verdict |
|---|---|
| An item with a cursor of its own, at the first entry after the cut-off | Every gateway must find and prove that entry. Days with no entry between them would share it |
| **The reader names its day, and the page after that day's last event carries the end** | Chosen. The date is the second half of the cursor, the gateway keeps nothing, and a reader that names no day sees no change |

An empty page does not show that the day is complete, since the day may have ended just after it. So the end is given only with a page that was read after the ledger had reached the cut-off.

## What was run

All of it was on a machine that others shared, with a load of 150 to 200 on 32 cores, and with the fixes.

| Run | Result |
|---|---|
| `bench/day --restore` for 120 s, and for 60 s with seed 2 | No problem in 25,000 calls. They had 1,246 transfers, 845 holds, 42 answers of 204 and 11 of 404. Every order got its first answer again on empty stores. `xmllint` was not installed, so no schema was checked |
| The test of two gateways on one database | It passed 24 times of 24, and 16 of 16 without G1104's fix. So its one unread failure did not come back. G1104 fits it, which is a guess |
| All 282 tests of gateways as processes | One failed: a new gateway's first payment had no outcome in ten seconds, and got 202. Its logs were gone. It passed alone, and the cause is not known |

`bench/day` kills no cosigner, and `bench/soak` does. A 404 is rare in it, since a gateway that answers at all has nearly always stored the order.

## The fixes of the day before

The code of G1051 to G1055, D1051, D1052 and B1051 to B1056 was read, and no new fault was found. Two corners remain. B1054's order of a sign-off and a sign-on rests on the ledger's time trailing by under five seconds.
And a gateway of a network that replaces another remembers until it restarts that no endpoint had the log's first entry, and so goes without B1053's check.
