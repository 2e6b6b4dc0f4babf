# 1401. A service sees only its own

**Problem.** Any credential read every account at every bank. A bank that tried the product read a rival's balance, all 103,009 lines of its statement and its feed, and the node logged nothing. The ledger had a role `Pay`, which nodes refused ([1201](1201-clients-follow-the-committee.md)).

## Where to check

| Option | Verdict |
|---|---|
| A list of permitted paths, where a call is authenticated | It cannot see whose receipt is asked for, and misses the console |
| In each method | Sixteen of them, four streams and the console. The next one forgets |
| **On the replica's `Call`, in the `Caller` that all of them use** | Chosen. The match is exhaustive, so a new call does not compile without a decision |

The account index has its own store, so its three methods ask for a caller with `for_index`. One that forgot would be refused at its first read of the log.
A transfer gains one read lock and, for a service, one look-up in a set. It takes no allocation and no clock.

Rights change in place, under open streams. Closing the connections would have been simpler, but any member can list any key, and could then close another bank's connections by changing its own listing.

## What a proof gives away

| Answer | What else it holds | For a service |
|---|---|---|
| A receipt | Hashes of other entries, which hold signatures | Its own |
| The answer to a *submission* | The receipt of whatever used that sequence, before any signature is checked | Only under its own client. I had at first taken `Submit` for a write |
| A balance | Fifteen more accounts | None, not even its own |
| A feed or a statement | Whole entries, so one salary shows the whole payroll | None |
| A supply account | Other currencies | Allowed. Decimals must be proved |
| A window of sequences | Seven more clients' keys and counts | Its own |
| The directory | The end of the header | Allowed |

The test takes the methods from the schema, and the routes from the routers' source, and fails for one that has no probe. It searches each answer for a rival's balances, amounts and reference, in binary, as varints, in decimal and inside Base64. The same probes
must find them with a credential that reads all, or they would show nothing.

**Hashes remain.** Nothing in the state is salted, and a feed's chain takes in only positions and accounts. So whoever can guess *everything* under a hash can confirm the guess: all the accounts at once for the sibling in a state proof, or all that a block changed for the
`effects_hash` in any certificate. Withholding state proofs would cost the proved directory, and leave the second. A test finds a payment's amount in this way on a ledger of two accounts, so it is a known issue.

The cure is a salt among the accounts, such as the XOR of every request's signature, which is the same however a replay divides the blocks. It was not built, since it has no good place. At the last address, the store's file of accounts would be 32 TiB long.
Just after the last account, it would be where SDKs, the first release's included, expect zeros as the proof that an account does not exist. Either changes every root, and adds a path of hashes to every block.

## Paying without reading

The command read the payer's account for its decimals, and both accounts for the banks to seal to. A node's word does for neither. One that called a yen account euros would turn `100.00` into 10,000 yen, and one that named itself as the payee's bank would read the details.
So the user names the currency, its decimals are proved, and the node's word is only a check for slips. The other bank comes from the proved directory, or from the user.

## The default

A credential that pays needs a client's number, and nothing can guess that. So listing one without a role fails and names both options. That breaks the first release's command line, which gave everything.

## The access log

The node's own log drops lines under a flood, so this has a file. A line for each read would let any member fill the disk, so a read is noted once a minute, and 256 at most. A flood then hides which accounts it read, but not that it did.
Whose account it was is found afterwards, so no caller waits.
