# 1075. Running a cosigner, and migrating to one

**Problem.** [1071](1071-a-cosigner-for-every-validator.md) gives the rules. Each bank must now set up a second machine, every vote crosses a link to it, and a network of the
first release must get there without losing a block that may have a receipt.

## Pairing

| Option | Why not, or why |
|---|---|
| The cosigner pins the node key | That key does not exist before `genesis founder`, which already needs the cosigner. So it takes two trips between the machines, and another at each change of node key |
| Trust on first use | One trip, but whoever dials first has the cosigner |
| **The cosigner makes a key for the link, and one file carries its secret** | One trip, and no tie to the node key. The price is that the file is a secret in transit. The cosigner learns nothing by having made it |

The secret of the record's MAC must not come from the cosigner, so the node adds it to its own copy of the file. Deriving it from the node key would have saved that, but a new node key
would then disown the record. A home that is lost altogether takes the backup of its copy as `--cosigner`, or a new cosigner.

Founding takes 24 commands for four banks, where it took 16, and joining 11, where it took 9. Replacing a cosigner loses the voting key, which halts a bare quorum, so that alone needs `--replace`.

## Threads

The node's link has a thread of its own. On the peers' thread a request could wait behind the encryption of a block for 150 peers. Writing from the replica's thread would save one wake-up,
and put a lock round the TLS state; it was not built. The cosigner has one thread that decides, and one that writes, so a fence never waits for a sync.
A request first reserves its places in both queues, and is only then taken, so nothing that was taken can be lost or reordered by a connection that closes.

A node without its cosigner answers 200 on `/ready`, with the reason. It still serves, and a load balancer that dropped it would turn a lost vote into lost clients.

## Measured

These are from a development build, on a machine whose 32 cores were all busy, so they are upper bounds. Four validators ran under 16 lanes of transfers, with one dead.

| Fault at each of the other three | Longest time without a receipt |
|---|---|
| Killed and started | 215, 347 and 262 ms |
| Restored from a snapshot of its whole home, keys included | 202, 265 and 631 ms |
| Its cosigner killed and started | 106, 140 and 116 ms |

Under the first release, the first took 6 s, and the second could stop receipts for good. On an idle network a cosigner used 0.5% of a core, beside its node's 2.8%, with 2.5 MB of memory of its own and 48 KB of disk.

The tests of copies on real processes see an equivocation only if a node finds evidence of it. The simulator sees every signature, and is the stronger check.

## The fixture

It is a network that the first release's binary ran through two closes. Twelve payers were at work when every node was killed, and the script refuses a run in which the nodes held no uncommitted block.
Each payment had an idempotency key. The test repeats all of them after the migration: those with a receipt must get the same position, and the twelve without must pay once.

A fixture can rot in both directions. Trust expires, so its periods are a century. And blocks from after the tester's clock are refused, so it was made under `faketime`, two years in the past.
With gzip it took 2.9 MB, and with xz 0.47 MB, since that sees across the four nodes' copies of the log.

The first release refuses a migrated `keys/`, and leaves it as it is.

## Wrong guesses

- I expected a node that was restored to before a close to have its cosigner erase the lost half at once. It has only heard the checkpoints since, so both machines keep what they hold until it has signed a close itself.
- I then expected that node to get a rekeying at once. One is refused within an hour of genesis.
- I expected a migrated network to stay in its epoch until the governors closed it. The nodes ask for a rekeying, and no key was whole about half a second after the start.
