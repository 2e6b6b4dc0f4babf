# 790. O8, O9 and O11: long waits on a machine that was starved

Superseded by [906](906-everyone-dials-at-once.md) for O9, [907](907-a-burst-on-a-starved-host.md) for O8 and [908](908-a-restart-on-a-starved-host.md) for O11, which explain them.

**How they showed.** [The outside check](promises-history.md#the-runs) ran beside other work, at a load of 105 to 258 on 32 cores. Requests waited for up to 99 s (O8), answers took up to 7.4 s (O9),
and one restart in a bare quorum stalled the log for 10.6 s (O11). Nothing was lost or wrong.

**Cause.** Probably the shortage of processors, since the checker itself had none for up to 18% of the time. With the same seed at a load of 22 to 69 the figures were 13.6, 1.0 and 7.4 s, all within their limits.
That was one run each, and the code had changed in between, so it proves nothing.

**Test.** None of their own, since they have not been reproduced. The expected failures of [K20](199-a-crowd-on-eight-cores.md) show long waits on a simulated host that is short of processors.
