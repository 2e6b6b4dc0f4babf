# 1630: Checking the promises on the final code

## The problem

Since [the last whole check](1450-checking-the-promises-after-the-new-pacemaker.md), fences, salts and a cache of verified signatures were added, the block decoder and the log reader were rewritten, and rules of pacing were deleted.
Four [rewritten scripts](1540-one-checker-from-outside.md) had never passed.

The seeds were written down first: 6301 for a first pass at e292acdf, and 6311 for the last change to the node, which was 319b53bf. No limit was changed, and no run was repeated.
**No run gave a wrong receipt or read, or lost an entry.** Five failed, and none of their causes is mended.

## The runs

At e292acdf each run had four cores of a shared machine. `lab`, `lab-rekeying`, `lab-overload`, `stale-keys`, `fences` and `pay-role` passed, as did `bench/day` with and without `--restore`. `sdks` failed.

At 319b53bf the question was whether the limits of time hold when no network is starved, which one machine could not answer in the time. So the runs were spread over 30 AMD EPYC machines of eight cores, and took five minutes.
The lies, the floods and the 13 heaviest scripts had a whole machine at a time, and the rest had four cores each. `many` ran on a machine of 32.
Each run on the 30 had its own network namespace, with the usual outgoing ports, and this time none found its port taken.

| At 319b53bf | Result |
|---|---|
| 68 scripts | 64 passed. `absentees`, `lab`, `lab-rekeying` and `lab-settlement` failed |
| `many`, among them | The longest stall was 0.6 s, and the longest handover 3.6 s |
| 34 lies | All passed. The longest waits were 3.1 s for `crowd` and 2.4 s for `stale-keys`, against a limit of 5 |
| 5 floods | All passed. The victim's p99 was 729 ms for `one-key`, 702 for `many-keys`, and under 250 for the rest. This machine settled over 70,000 a second, so it does not close O145 |
| `bench/day`, with and without `--restore` | Both passed, with the ISO 20022 schemas |

## The failures

**`absentees` broke P11's limit of time.** Three requests of one client took 31.1 to 31.4 s, against a limit of 30, and the p99 of all waits was 11 s. The log never stalled for over 0.2 s, and the checker never lacked a processor, so starvation is no excuse.
The cause was not traced, and may lie in the product or in the checker's client. The record was too large to keep.

**`sdks` got a misleading error from the command, at e292acdf.** Every node was killed during the command's first calls. One `pay` and one `log` then ended with `unknown_digest`, which tells the user to check the digest and the endpoints, and quotes a refused connection.
The digest was right, and the rule "SDK: error" (P53) allows only a timeout. No key paid twice, and no payment that was said to have failed was made.
The script passed at 319b53bf with the other seed, which does not show that the fault is gone.

**Three scripts in the lab failed on the lab's own verdict,** that a validator's index of statements had failed. One seed gives all three the same liars, so this is one finding.
That validator was the one that told `forge-reads`. In `lab`, its index first disagreed with its log within 0.2 s of its being told to lie. No other validator's index did so in any of the three, and every other rule held.
So the lie probably reaches the liar's own index, and the lab is wrong to judge a liar's health. That is inferred from the logs alone.
