# 2401. The leads about the clients, and what came of each

Four leads of [1803](1803-what-testers-tried.md) showed, and are S601 to S604. These are the other two. Each was run once, on a machine with five times more work than cores.

**Python's waits of 184 s did not show.** Eleven validators and an `AsyncClient` with 100 callers shared one core for two minutes, with epochs of 15 s. Of 16,626 transfers, the median took 0.41 s and the slowest 1.6 s, and none was unknown. The tester's run also had faults, and this one had none. A later tester added an outage and found [A601](bugs/A601-a-backlog-leaves-one-call-at-a-time.md), which is probably the cause.

**Java's slow start showed, and was left.** A program that connects and pays once took 6.3 s of processor time with a new trust file, and 14 s with 150 checkpoints in it. That is about 50 ms for each, since `LightClient.fromBytes` verifies each signature again. Both payments settled, and no promise bounds the time of `connect`. To skip that check would let a damaged file pass, so the SDK's README now states the cost.
