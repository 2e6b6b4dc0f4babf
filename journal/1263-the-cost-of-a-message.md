# 1263. What a message costs the peers' thread: no gain found

**The question.** A profile put the peers' thread at 60 to 85 µs for a message, sent and received, against an estimated floor of 20 to 38. [Streams](1260-streams-and-budgets.md) rewrote that code, and could have moved it either way.
They no longer set a timer for each read and write, and they add credit.

**Method.** 24 validators in release builds share four cores of a machine whose load is 55 to 110, at 300 transfers a second. The figure is the thread's time on a processor over six seconds, divided by the run's rate of messages. Runs alternated.

| µs for a message | First set | Second set, under `perf` | The kernel's part of that |
|---|---|---|---|
| Before streams | 71, 69, 84 | 114, 121, 112 | 47 to 50% |
| Streams, at 7b7e6600 | 81, 91, 86 | 132, 115, 100 | 47 to 48% |
| Streams, polling only the part of a link that was woken | | 121, 117, 125 | 48 to 49% |

The first set has streams 15% dearer, and the second has them equal. The machine was too busy to tell, so they may cost that much. The third row put a link's five futures in a `FuturesUnordered`, since the three that grant credit
are polled at every wake-up and showed as 2.5% of the profile. It gained nothing that could be measured, and its few lines were not committed.

**Where the time goes.** There is one wake-up for each message. Switching and waking tasks take a quarter of the time, the rest of the kernel another quarter, and no function outside it has over 2.1%, which suggests cold caches.
So the gap is not closed, and fewer messages or fewer wake-ups are the likely way. Writing from the replica's thread would save one, but would move the system calls to the thread that votes wait for. That was not tried.
