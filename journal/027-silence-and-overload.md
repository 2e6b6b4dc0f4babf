# 027. Silence, and overload

## Silent drops

**Problem.** Four validators on a very slow disk left nine transfers with no answer of any kind, against promise 5.

**Reproduced** with the disk made slow on purpose: every read took 1.5 ms and every sync 20 ms, one at a time, under 4
validators with 640 MB of state, 16 MiB of cache and 3,000 uniform transfers a second. Nothing committed for half a minute.
When the run outlasted that, every transfer had heard something by the end. When it ended within it, the checker named
29,989 silent drops.

**Cause.** Blocks are executed on the replica's thread, page misses and all, and so was the four-second "retry". A node
that was waiting for its disk said nothing, and neither did one whose read lane was stuck. Two faults in the Rust SDK could
each hide a "retry" as well. Which of the three made the first nine is not known.

- A call that waited on three validators dropped all three to try a fourth, before any could have answered.
- A request that the SDK held back after a "busy" was reported as unanswered, unless another "busy" came after it.

**Choice.** Callers wait on the API's threads, which tell them to retry after five seconds whatever the replica is doing.
The call keeps its slots until the replica has dealt with it, so retries cannot pile up without bound. The same move takes
the table of callers, and a wake-up for each reply, off the replica's thread. The SDK keeps its earliest attempt for six
seconds, and remembers for each request whether it was held back. The Python SDK waits 15 s for each attempt and holds
nothing back, so it needed no change.

## Overload

**Problem.** Three times the best rate, with resends and reads on top, was worse than [journal 025](025-terms-and-overload.md)
knew. Ten validators on eight busy cores fell to about 500 transfers a second, stayed there for half a minute after the
overload had ended, and took 937 MiB. The API's threads and the clients had 63% of the samples in a profile, and the read
lane 5%.

**Wrong guess.** That the look-up on disk was the cause. It was one of six, and most were in the SDK.

| What fed on itself | Now |
|---|---|
| Every waiting call woke ten times a second, to see whether to try another validator | In a queue it rests for half of its wait so far, and at least a second |
| Reads and resends went to another validator after 500 ms, each on a new connection | Resends wait as submissions do. Reads give a busy validator 3 s |
| Each receipt let two requests leave, so one was refused for each that settled | After a "busy", one more leaves for every twelve receipts |
| A resend got its receipt while the first call still queued, to be sent later and looked up on disk | The first call ends with it |
| A request that came through two nodes went into blocks twice, and everyone checked both | A leader takes it once. A node that holds it checks no second copy |
| A look-up parsed every request of every block in a commit | It reads one block, and parses the few that the proof needs |

Also, a congested node refused everything until its queue had drained. It now keeps a second's worth. These went in
together, so their shares are not known.
