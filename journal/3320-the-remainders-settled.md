# 3320. What became of the remainders

[2863](2863-remainders-with-no-marked-test.md) and [3003](3003-remainders-with-no-marked-test.md) listed faults that had no marked test. This entry settles those of the command, the index, the SDKs and disasters.
The gateway's are in [3102](3102-the-gateways-remainders.md). Three had been fixed since they were listed, which only reading the code showed.

| Remainder | Fate |
|---|---|
| `join` exits within seconds if an inviter does not answer | Fixed: [M1101](bugs/M1101-join-did-not-wait.md). `trust renew` had the same mistake |
| `join --accounts-csv` is ignored in a home that has joined | Fixed: [M1102](bugs/M1102-opening-balances-were-ignored.md) |
| A new gateway lists a revoked credential again | Fixed: [M1103](bugs/M1103-a-new-gateway-undid-revocations.md). It would also have brought back an encryption key |
| Another node's `node.json` repoints a gateway | Fixed: [M1104](bugs/M1104-another-nodes-paper.md) |
| A copy of a home holds the key that vouches for its report | Fixed: [M1105](bugs/M1105-a-copy-held-the-key-of-a-report.md). It was wider than listed, since the key could also serve in a later disaster |
| Hosts that share a sender get needless *unknown* answers | Fixed: an order now races until its timeout ([S905](bugs/S905-a-question-lost-every-race.md)). The six hosts of that entry were not run again |
| An index that stays behind gives a busy account `NOT_YET` | Already fixed, as [S1001](bugs/S1001-an-index-that-stays-behind-again.md), with tests in `lagging_index.rs` |
| A deadline does not end the wait for an external signer | Already fixed, as [S1002](bugs/S1002-a-signer-that-never-returns.md). A bare `Signer` takes no deadline, and so still waits |
| `Client::open` reports no failed save, and a kill can lose a conflict | Already fixed in [2820](2820-python-on-the-rust-client.md), with tests in `saving.rs`. A kill before the save can still lose a conflict, but then no call has reported it, and the client is as one that has yet to hear it |
| An old hole in the index holds up newer ones, and its object is asked for several times a second | The second is fixed. The first is open as [S1003](bugs/S1003-an-old-hole-holds-up-newer-ones.md), with its marked test and its row |
| After a waiver, an import cannot tell waived gaps from others | Fixed: [M1106](bugs/M1106-any-waiver-excused-any-gap.md). The guide had only told the operator to check |
| The archive's first two segments moved at 14 MB/s or less | It breaks no promise, and was one timing on a crowded machine. It was not timed again |
| Nine scenarios of `test_import.py` failed at a load average over 400 | Not traced here |

The comment at `keep_index_kib` says what the switch gains, why it is off and when to turn it on, and names its entry.

## Why S1003 stays

Its entry proposes to keep each feed's hashes at the start of every run. That helps only a hole which follows a run. The marked test's hole follows the unreadable one, so its feeds' hashes follow from nothing that the node has.
The ledger proves only a feed's latest hashes, and a chain cannot be walked backwards. So that hole can get the accounts' rows and no feed's, which takes runs of a second kind that are never merged and are made again later.
That is a new state in every query and merge, for a delay that ends when the archive answers. It was not built.
