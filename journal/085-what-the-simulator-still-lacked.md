# 085. The simulator's own memory, its last bounds, and its distance from the lab

## A trial's memory

Searches had died at 17 and 32 GiB ([063](063-an-adversary-that-searches.md)). The adversary's own messages had a budget, but those that it
delayed and repeated on their way to its puppets had none. A strategy that asks for the log without end, and holds 17 copies of each answer for 4 s,
took 1.4 GiB, and longer delays are allowed. We did not show that this is what killed those searches.

| Option | |
|---|---|
| End a trial when the process grows too large | Not deterministic, and it would end just the trials that do most harm |
| **The adversary loses what it has no room for, and stops when the simulated disks are full** | Losing its own messages is within its power anyway, so every trial still gets a verdict |

That strategy now takes 120 MiB. The largest of 150 bred strategies takes 1.8 GiB.

## A finding that was the harness's fault

One search reported that an honest validator had signed in an earlier view. On finite hardware the adversary saw a puppet's block when the turn
began, and the safety checker when it ended. An honest validator stored the block in between, and was taken for its author. The adversary now shows the
checker its puppets' headers at once. The checker is unchanged.

## Bounds

`variants/bounds` now also takes the replica's constants named `MAX_…`, and leaves out two ratios, which makes 46. Twelve were reached by no scenario,
nearly all because no scenario was large enough: a replay of 150,000 entries on a slow machine, a node half a million behind, a backfill of
large batches. `tests/scenarios/bounds.rs` has those. Now 24 bind as they are, and 22 only when tightened, each in a scenario that passes.
That count is from one run for 34 of them and smaller runs for the rest, all before terms were shortened.

## Against the lab, again

One seed each, before terms were shortened. The lab's figures are those of `docs/reference/performance.md` at 692ff42. `--cpu-percent` was set so that the processor time for a
transfer was about the lab's, and not from the latency.

| Load | Lab | Simulator | Off by |
|---|---|---|---|
| 150 validators in three sites, 30,000/s, a handover: p50 | 322 and 320; on other machines 279 | 231 | **−28%**; −17% |
| 9 validators in three sites, 2,000/s, a handover: p50 | 187 to 209 | 183 | −2 to −12% |
| 4 validators offered 200,000/s: settled | 117,000 to 119,000 | 104,000 | −12% |

So the target of 25% is still missed at full scale, on the slower set of machines. **Wrong guess:** that uneven processors explain it. With hosts at 75, 112 and 150% of
the table's costs the p50 was 231, and with even ones 232, since the quorum does without the slowest. The lab's run also has thirty newcomers that each fetch 2 GB,
noisy neighbours and real TCP, and the simulator's has none of them. The calm seconds of a lab run had about 260 ([075](075-collectors.md)). We did not fit a
constant to close the gap.

## The planted faults, again

After the fixes of [084](084-shown-to-some-and-not-to-others.md) the long chain was found in 3.4 core-minutes. The whispered answer and the crowded block server were
not found in about a core-hour each. They were not given ten, so [063](063-an-adversary-that-searches.md) remains the record for those.
