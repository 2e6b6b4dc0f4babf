# 019. Reading the code as an attacker, and nineteen lies

**Problem.** The models check the rules. They say nothing of what the code does with a message that the rules ignore.

**Method.** Someone who had not written them read `protocol`, `consensus`, `replica` and the closing rules line by line.
Then the lies were built, once, as a wrapper round an honest replica that the simulator and the lab share.

**Found by reading.** No fork, and no lost transfer. The first three have a test that was seen to fail without the fix.

| What could be done | Fix |
|---|---|
| The next leader sends a block early. It becomes the head, and nobody votes for the present leader | a block waits for its view |
| A past leader reveals a QC late. The new leader puts it in a lower block, which is invalid, and is shunned | a term keeps its first justify |
| Sign two checkpoints. The accusation was dropped with the epoch | accusations outlive it |
| A node that had only heard a checkpoint pinned it on restarting, so never saw the fork; a longer rival on disk beat the checkpoint given out of band | it recalls where its certainty ends; a conflict keeps it stopped |
| Shadow one's own answer in each leader's queue. Its holders never say `close` | answers have their own queue |
| Hint at later epochs from a few observers, and use up every turn to ask for checkpoints | peers take turns |
| Read a node's memory, and wind its generator back to erased voting keys | the generator is rekeyed |
| Sign stripes of which 1 in 256 suffices, and make everyone decode 512 MiB | at least half must be needed |
| Make each useless block cost a pairing; pin 4 MiB with 100 forwarded bytes | check use first; copy what is kept |

**Under load.** `bench/liars/run`: 20 validators, 2,000 transfers a second, seven liars with 25.1% of the stake, a join, a
leave and a handover. One 32-core machine, shared with other heavy work, one run of each. The longest wait, in seconds:

| Lie | First (a43555f, or just before) | Second, of four lies | Third (db42c33) | Last (f55ca1f) |
|---|---|---|---|---|
| the machine's load average | about 80 to 160 | 200 to 430 | 18 to 141 | 50 to 83 |
| `equivocate` | 1.8 | | 1.8 | 1.6 |
| `withhold` | 2.0 | | 1.7 | 1.7 |
| `censor` | 2.5 | | 2.2 | 2.3 |
| `forge-reads` | 0.2 | | 0.6 | 0.3 |
| `corrupt-chunks` | 0.4 | | 0.3 | 0.3 |
| `stale-keys` | 2.4 | | 1.7 | 2.2 |
| `bad-stripes` | 2.7 | 1.7 | 1.3 | 1.1 |
| `bad-requests` | **8.7** | 1.7 | 0.1 | 0.3 |
| `wrong-statements` | 4.4 | **42.0**, and a 16 s stall | 1.7 | 1.7 |
| `silent-relay` | **17.8** | **53.2** | 0.6 | 0.6 |
| `late-qc` | 2.3 | | **5.2** | 1.7 |
| the worst of the other nine runs | 3.0 | | 1.8 | 2.0 |

That stall was the only violation. Only liars were ever accused. Each miss led to a change:

- Relays are chosen mostly from those lately seen relaying, and a node that is short of stripes asks the leader first.
- A leader that signs an invalid block is left at once, and waits back off after three failed views, not one.
- Committing empty blocks no longer resets the back-off. It seemed to, while full ones kept timing out; the logs do not prove it.

The load on the machine fell as the changes went in, so these runs do not show how much each one helped. In every miss but
those of `silent-relay` it was honest leaders that timed out. A network that is short of processors still loses views,
and what a lost view wastes makes it shorter of them.

**Wrong guess.** ad08fc7 cut a leader's grace after its term from two waits to one, to shorten a slow leader's turn. The
third `late-qc` run then ousted an honest leader at just that limit. f55ca1f put it back.

**Left as it is.** A peer's distance is the least ever measured, so a route that grows longer is allowed for only by the
stretch for slow rounds. Trust keeps every checkpoint since its pinned one. Liars could relay for the next leaders alone,
and so keep their record. None of the liars colludes with another.
