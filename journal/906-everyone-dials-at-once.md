# 906. O9 and O30: after a start or a pause, handshakes held up every call

Narrowed, and what remains is **open** under O8.

**How they showed.** On a starved machine, answers took up to 7.7 s and a stream was silent for 3.8 ([790](790-waits-on-a-starved-machine.md), O9). Every case that those runs printed came just after a start,
and the reloader's two timers of one second then took 4 to 5 s, as in [O4](552-rests-that-kept-sockets-unread.md). At fd2fe73b, `long-pauses` had 2,085 calls go unanswered for over 6 s after a pause (O30).

**Cause.** Callers that have waited all dial at once, and the clients' thread accepted them as fast as it could. Their handshakes then stood ahead of every call and timer, and beyond 1,024 they evicted one another half done.

**Fix.** The thread accepts sixteen connections, and then gives its other tasks, sockets and timers a turn. The rest wait in the kernel's queue.

These are of one node, in a debug build, that shared its core with busy loops. The probe is a call on a connection that was already open.

| Case | | Slowest probe | Slowest call | Calls that failed |
|---|---|---|---|---|
| 2,000 callers at once, an eighth of a core, three rounds | Before | 1.7 s | 2.5 s | 1,121 |
| | After | 0.7 s | 1.7 s | 0 |
| 8,000 callers through a pause of 14 s, a quarter of a core, once | Before | 3.9 s | 8 s, their limit | 2,197 |
| | After | 1.1 s | 5.8 s | 0 |

**Tried and dropped.** Beginning no handshake with a caller that has already hung up saved nothing that could be measured.

**What remains.** The work is only spread, so a starved thread still takes seconds to get through it: up to 6.9 s for those 8,000 after a pause of 24 s. That is listed with [O8](907-a-burst-on-a-starved-host.md).
`chaos-load` under starvation had two late answers with the fix, where the first run had 3,862, but under a different load, so that is no comparison. `long-pauses`, on a debug build beside compilers, **still failed**, with five answers of up to 6.1 s.
`power-loss` was not run again.

**Test.** `callers_that_dial_at_once_are_let_in_a_few_at_a_time`, in `node/src/runtime/listen.rs`.

**Cost.** A thread whose turns are long accepts fewer connections a second, so a flood of dials fills the kernel's queue sooner. Open connections gain by that. No format changed.
