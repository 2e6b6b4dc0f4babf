# 2020. Timeouts need the cosigner

**Problem.** A TC lets a leader bypass every block above the ranks that it reports, and yet homes could sign one without their cosigners ([K207](bugs/K207-stolen-homes-forge-timeouts.md)).

| Option | Verdict |
|---|---|
| A BLS share on the view alone, which gives one aggregate | The model forks (`stolen_ranks`): thieves keep a true aggregate and lower the ranks |
| A second Ed25519 signature, by the cosigner | It doubles each TC, and puts another key in each seat and checkpoint, which every SDK reads |
| A BLS share in place of the Ed25519 signature | A leader's timeout, or a third's, ends a view before there is a TC. Each would go unverified, or take a pairing |
| **A BLS share on the view and the rank, beside the Ed25519 signature** | Chosen. A timeout already waits for the cosigner's save, so there is no new round trip, and the cosigner is unchanged |

A TC has one aggregate for each rank, as in DiemBFT. Shares are verified only when there is a quorum, in sums, and each only once.

## Cost

The least of 30 runs on one core, in the dev profile, with equal stakes. Making a TC includes verifying each timeout, and verifying one includes its QC.
The node and its cosigner also make one BLS signature for each timeout that is sent. A view that does not fail costs nothing more.

| Seats | TC | To make | To verify | Bytes |
|---|---|---|---|---|
| 150 | version 2 | 4.9 ms | 4.1 ms | 8,423 |
| 150 | one rank | 5.4 ms | 1.9 ms | 415 |
| 150 | 49 liars, each with its own rank | 50 ms | 20 ms | 3,747 |
| 1,000 | version 2 | 29 ms | 13 ms | 54,941 |
| 1,000 | one rank | 33 ms | 2.8 ms | 1,653 |
| 1,000 | 333 such liars | 358 ms | 133 ms | 24,297 |

## What the design on paper had missed

- **It expected a migration of the signing record.** That would have ended rolling back at the first start. An old TC never has an empty list of timeouts, so an empty list now introduces the sums,
  and the record keeps a timeout without its share, which is made again. A record of protocol version 2 is byte for byte what 02233261 writes, and `old_records.rs` pins a hash that was taken from that commit.
- **A bitmap for each rank** would let liars make a TC nearly three times as long as any before, and the record must hold it. The signers are lists.
- **Keys that cancel.** Two accomplices can hold k and −k, and report a rank of their own. Each share is true and the sum never verifies, so a validator would have recorded a TC that made it panic at its next start. Such a group is dropped.
- **Ever lower TCs.** A second TC of a view was verified whenever it reported a lower rank, and liars can invent ranks. At 20 ms each that mattered. It is now verified only if its QC is too low for the first, since its holder builds on nothing lower.
- **A wrong guess of ours.** The share at first covered the checkpoint, as a vote does. A tester saw that a node which had timed out under a rival would then be ignored for the epoch, even after `trust renew`. It now signs what the Ed25519 key always did.
- **False TCs,** which we missed too, and a tester found: [N421](bugs/N421-false-tcs-with-many-ranks.md). The table is from before its fix, which verifies many sums in a few batches and not in one.

## The upgrade

Four validators of 02233261 were upgraded one by one, each in a halt, and after each step a validator was killed so that every other's timeout was needed. One was rolled back and upgraded again.
The governors then allowed version 3, and the same faults were repeated. Transfers settled at every step, and no node refused another's message.

## The simulator

Every scenario with a limit of time passed unchanged. One with a limit of bytes, `repeats_of_a_header_add_nothing_to_what_a_node_reads`, read 70 KB more than its 82 MB.
Its sum left out the blocks of its warm-up, from which the flooder still had 458 KB to spend, and it had passed only because a message is 791 KB. It now counts them. With the rule that it guards removed, it reads 109 MB and fails.
