# 066. The leader handles batches, and blocks grow with the rate

**Problem.** At ce2520c a leader's ordering thread spent 3.2 µs on each transfer before it was in a block: two ordered sets of what
had been seen, a queue that regrouped requests by sender, building the payload and parsing it again, and erasure coding. That thread
was the ceiling on any number of cores. Behind it stood a constant: blocks of 512 KiB, at least 14 ms apart, cap 150 validators at
238,000 transfers a second.

## The queue

Forwarded batches now wait whole, in the fair queue of [journal 049](049-shares-by-member.md), with the same weights and quantum.
A batch that outlasts its member's turn is served in slices, so a member gains nothing by sending large ones. It counts against
memory until its last slice has left.

| Who drops repeats | Verdict |
|---|---|
| The ordering thread, in hash sets | Cheaper than before, but still two probes and a read of the signature for each request |
| The job that builds the block, which would own the set | No sharing, but every repeat would first have its signature checked. Honest peers resend most in an overload |
| **The jobs that check signatures, in one set that they share** | Chosen. It replaces both sets. A repeat costs no check, even from another peer |

Only the third was built. It is the one place where jobs share state. The set holds only verified names, so a forgery keeps nothing
out, and its hash has a secret seed. The ordering thread never takes its lock, and replaces it with each term.

The ordering thread still asks of each request whether the ledger would skip it, since that depends on the branch.

**What was given up.** The leader no longer gathers each sender's requests into runs ([journal 041](041-a-cheaper-storm.md)), so under a
standing backlog blocks have more keys. That may cost up to a tenth of the rate at which 150 overloaded validators on one machine
settle. This is arithmetic, and was not measured. A quantum of 16 KiB would win most of it back, and was tried: shares over a few blocks
then strayed from the weights by 9%, and a light member would wait nearly three times as long behind others.

## Building the block

A worker encodes, hashes and erasure codes the block if the rate is above about 50,000 a second. Below that the ordering thread does
it in about 2% of its time. Handing it over would add a wait for a processor to every block, just where processors are scarce. A
block is not a concatenation of encoded batches, since repeats and skipped requests leave holes, and keys would be repeated.

## The size of a block

A fixed 2 MiB would take 150 validators that share one machine over half a second to check, which is longer than a timeout. So the limit stays
at 512 KiB, and rises to what the network has lately committed in 40 ms. That is more only above 78,000 transfers a second. The
validity rules of [journal 048](048-uncommitted-chains.md) already allowed 2 MiB, and are unchanged.

In the simulator, with processors five times as fast as ours so that only the constants bind, and at the pace of 150 seats:

```
testing/sim/variants/fast load --validators 4 --clients 200 --accounts 10000 --rate 320000 --seconds 2 --warm-up 1 \
    --cpu-percent 20 --link-mbit 10000 --tune pace_us=14000
```

| Cache of state pages | Settled a second | p99, ms |
|---|---|---|
| 64 MiB, which is what that command uses | 129,776 | 5,664 |
| 1 GiB, by a change to its source | 319,871 | 43 |

**Wrong guess:** that 512 KiB was the only cap on a block. A leader also allows for the pages that a block could change, even if the
whole state is cached. A full cache of 256 MiB allows 256 KiB. That rule remains, so a node that is to lead at such rates needs a cache of 2 GiB, or
1 GiB that is mostly free.

## Relays and links

Relays were the last QC's signers. They are the quickest two thirds, which is best for latency, and they remain the choice until the
load calls for more relays than that. Then every seat that was heard from in the last quarter of a timeout is added. Taking every
connected seat would have counted on frozen ones, since only a few peers are pinged.

The consensus links have one thread for every four cores, so nothing changes for a node with four or fewer. The gain from these two was
not measured on real links.

## What a block costs whatever it holds

This was not reduced here. An idle validator, one of 40, used 2.1% of a core. Nearly four fifths of that was on the ordering thread, most
of it in BLS, and a validator must verify a QC and sign a vote for each block. So only fewer blocks would help much. With `heartbeat_ms=1000`,
`timeout_ms=1500` and `term_ms=4000` it used 0.9%. Those are not the defaults, since a failed or censoring leader would then hold up clients
about four times as long. Both figures are single runs on a busy machine.
