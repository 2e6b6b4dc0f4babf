# 030. How long a term lasts, how a dead leader is passed over, and two stalls

Figures are the p99 of the worst 10 s, in ms, at cf8180d unless they say otherwise.

- **Lab:** 20 validators, 2,000 transfers a second, 20 to 22 s, on eight cores of a quiet EPYC without IFMA, with the
  data in memory. Both of two runs.
- **Simulator:** `testing/sim/variants/fast waits`: 30 validators and their clients, all 40 ms apart, with the real timers
  and no shortage of processors. The median and the worst of 20 seeds.

## The length of a term

`--tune term_ms=N`. Liars hold up to 30% of the stake, and the leader is among them.

| Term, ms | 250 | **1,000** | 4,000 | 30,000 |
|---|---|---|---|---|
| Lab, one site | 93, 94 | 81, 85 | 67, 75 | |
| with slow censors | 1,048, 1,917 | 1,410, 1,874 | 3,088, 3,395 | |
| Lab, 80 ms apart | 392, 400 | 377, 400 | 358, 376 | |
| with slow censors | 1,662, 1,792 | 1,622, 1,671 | 4,220, 4,351 | |
| Simulator | 465 / 475 | 455 / 465 | 425 / 445 | 390 / 400 |
| with slow censors | 1,905 / 2,650 | 2,325 / 3,240 | 4,350 / 6,005 | 25,890 / 28,250 |
| with prompt censors | 1,580 / 3,030 | 2,030 / 5,225 | 4,680 / 9,695 | 25,685 / 57,205 |

**Choice.** One second stays. Four seconds save 10 to 30 ms, and double the wait under liars. A quarter of a second costs
10 ms, and gained nothing against slow liars in the lab, since most of their turn is the grace. It does help against a run
of prompt censors, which at one second passed 5 s in the worst seed.

## Passing over a dead leader

- *Plain timeouts:* each dead leader is waited for.
- *Early timeouts:* a leader whose link is down, or who has left a ping unanswered, is timed out at once. That costs two hops.
- *Reputation,* on top of early timeouts: only the signers of the QC in a committed `last` block lead, from four views on.

Commit cf8180d has all three, as `--tune early_timeouts=false` and `--tune reputation=true`. The leader and others fail:
up to 30% of the stake, and in the lab during a roll call. Each cell is the p99 around the failure, then with them still down.

| | Plain timeouts | **Early timeouts** | Reputation |
|---|---|---|---|
| Lab, one site, killed | 579, 888; then 521, 906 | 94, 96; then 59, 66 | 73, 409; then 46, 68 |
| Lab, 80 ms, killed | 1,191, 1,227; then 1,157, 1,166 | 531, 581; then 386, 459 | 553, 605; then 368, 393 |
| Lab, 80 ms, paused | 1,389, 1,526; then 1,128, 1,147 | 1,319, 1,340; then 419, 422 | 1,313, 1,538; then 420, 422 |
| Simulator, killed | 1,305 / 2,730; then 1,260 / 2,685 | 670 / 755; then 550 / 600 | 670 / 800; then 465 / 495 |
| Simulator, paused | 1,300 / 2,740; then 1,260 / 2,695 | 1,295 / 1,530; then 535 / 620 | 1,290 / 1,660; then 470 / 530 |

**Choice.** Early timeouts stay. Reputation wins by up to 85 ms once the failure is old, but does nothing for the worst
window, since it learns only from commits that come after. It also makes the leader depend on what a node has committed,
which a restarted node and a judge of evidence do not know, and lets a lying leader choose the signers, and so its successors.

## Where the time goes when leaders crash in a handover

**Wrong guess.** That it went on dead leaders. In the simulator a handover alone gives 740, and with the crash 760. A request
that just misses the close waits for the close to commit and for the checkpoint, and it used to set out for the new leader
only then. Now it goes while the checkpoint is being signed (187601f). The handover went from 770 / 975 to 740 / 755, though
terms came to end with confirmations in between. With 50 validators on 32 cores, 80 ms apart, at 12,000 a second, and the leader
and eleven others killed in the roll call, the lab gave 984 at da1b2a7 and 793 at cf8180d (one run each, with both changes).

So hops do not explain the 2,199 ms that was seen with 150 validators at 30,000 a second. With 30% down nearly every
survivor must vote, and the slowest machine sets the pace while the backlog clears. The fault below may have had a part.

## The stall of 9.3 s

[Journal 016](016-client-failover.md) saw it after a lost quorum, on an overloaded machine. The simulator now can charge for
checking signatures. With 8,000 transfers waiting and two seconds to check a full block, it committed 229 and then nothing for a minute:

1. The leader hears of each QC first, so it is the first to time out. The others took that for proof that it was away, and
   did not count the view. Only the leader backed off, so the back-off was as many times too slow as there are seats.
2. A term of empty blocks reset the back-off.
3. Each new leader checked and offered the same backlog, and everyone checked blocks that were then abandoned.

**Fix** (64048f2). A failed view counts by how long it lasted, whoever ended it. An empty term takes back half a view.
After a view fails with requests in flight, blocks shrink, as does what the leader checks ahead, and they grow by a quarter
with each commit. The longest gap in that test:

| Before | Smaller blocks alone | The back-off alone | Both |
|---|---|---|---|
| over 60 s | 11.8 s | 11.7 s | 3.9 s |

**Not cured.** Seven real validators at `nice` 10 were put on two cores with twelve busy loops, for 25 s after a lost quorum.
Before the fix three runs of four had a gap of 17 to 25 s. After it three of eight did (17 to 23 s), and the rest 2.3 to 3.5 s.
In the one that was traced, threads went unscheduled for up to 6 s, and a vote on an empty block took over a second.

## The silence of 5.1 s in audit seed 84

It did not come back in sixteen runs, eight before the fix and eight after. The longest silence between faults was 1.5 s, and
came after the load had ended, with no timeout at any validator. That points to the last few transfers waiting out the SDK's
patience, of up to 3 s, at the liar that drops requests. It is not proved to be what happened the first time.
