# 1240. The lab slows syncs from outside, and an unfinished run leaves a file

## Slow syncs

Syncs of 200 ms on 40% of the stake cut throughput by nine tenths, but only for the 13 s after they *turned* slow. The one tool that we had,
`bench/slow-syncs/run`, slows a whole run, so it could not show that. The lab needed an event, and the `epochal` binary must have no switch that makes it misbehave.

| Option | For | Against |
|---|---|---|
| Run the node inside the lab's binary over a slow `Disk`, as a liar is run | Pure Rust | It measures another binary, with another allocator. It cannot slow an older release or a cosigner, and misses syncs outside `Disk` |
| A FUSE or device-mapper delay | The most real | It needs privileges, and FUSE slows every read and write too |
| `strace` with an injected delay | No code | It stops every thread at every system call |
| **A preloaded library that reads its delay from a file** | Any build, node or cosigner; only the chosen processes get it | 45 lines of C, and a dynamically linked binary |

Only the last was built. The script already had such a library, so the two now share it. It adds the delay to the disk's own time, where it used to pad that time.
A static binary would ignore the library in silence, so the lab asks the loader first and refuses the run. The library lives in a `memfd`, since `LD_PRELOAD` takes no path with a space.

## Unfinished runs

Runs with 300 and 500 validators, and overloads, were stopped or ran out of memory before their verdict. They left nothing, or worse, an earlier run's `summary.json`.
Writing a file on the way out would not cover SIGKILL, so the lab rewrites `unfinished.json` at each stage, adds its clients' figures as soon as the load ends, and removes the file last.
We did not put those figures in a provisional `summary.json`, because a script would take them for checked ones.

The limit of 120 s for starting now counts from the last validator that got ready. It would otherwise run out near 450 validators on one machine, with nothing wrong.
