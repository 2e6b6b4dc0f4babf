# 1080. Cosigners in the lab and in the outside checker

**Problem.** A validator now signs nothing without [its cosigner](1071-a-cosigner-for-every-validator.md), so neither harness could found a network. The
quick repairs would all have passed, and tested less than before.

**Founding keys.** Every host of a split run works out genesis from the seed, and a real cosigner draws its half at random.

| Option | Verdict |
|---|---|
| Enrol whole keys, as a migration does | They stay whole until the first close, so a run with no close would never pay for a split signature |
| Let the hosts exchange their public keys | A new round in the set-up, and the seed would no longer fix genesis |
| **Run the pure cosigner on a seeded generator, and store its half in the real one's folder** | It needs no switch in the shipped binary, since a half is not tied to its cosigner's identity |

**Attackers get both halves.** With only the node's half, the lab's liars would sign votes that nobody accepts. The checker's twins would share one
cosigner, which serves only one of them, and its stolen homes could certify no rival history. So each takes the cosigner's folder too. The twin is still
slashed, and the rival still convinces a client that knows only genesis.

**Fewer excuses.** The lab took any node that was restored with `keys/` out of the quorum until its next key. It now compares the keys before and after, and
excuses only a validator that has lost a half. `bare-old-disk` excused its validator until the fourth returned, and `bare-restarts` allowed 10 s, six of which
went on the start's wait. Both now demand that the log grows within 2 s of each start. Their longest stalls were 770 and 681 ms, on a crowded machine.

**Slow syncs.** A preloaded library pads each `fsync` and `fdatasync` to a length. A wrapper for `--epochal` would miss the liars, which are the lab's own
binary, so the library is preloaded into the lab and picks processes by their arguments. That also works on builds with no cosigner. Adding a delay was
rejected, since the disk's own time would come on top. With homes in memory, the padded length is the whole sync.

A first look, with four validators at 500 a second on six shared cores, two alternating runs each:

| Sync | p50 at 1b93e7e4, ms | p50 with cosigners, ms |
|---|---|---|
| 0.3 ms | 19.3, 19.8 | 21.9, 21.2 |
| 5 ms | 53.7, 54.5 | 54.7, 54.0 |

The builds differ in more than the cosigner, and the machine was busy, so this shows only that the tool works. The cosigner is reached over loopback,
which leaves out a site's round trip. At 2,000 a second it took a tenth of a validator's processor time, and 3 MiB.
