# 188. D4: late but truthful servers keep a state sync from ever ending

**How it showed.** One member without stake, with its observers, or a third of the seats, answered late and with little. A sync that takes 3 s had not ended after six hours.

**Cause.** Effects were asked of one peer at a time, in strict rotation, under one timeout that any slow peer could raise to 30 s. So the attackers had nearly all the time, and the log grew faster than the tail.

**Fix.** Each peer has its own timeout for effects, and its own rate. After a turn that was slow or left a gap, the fastest supplier is asked until the gap is closed, or it has had twice as long.
So it has two thirds of the time whenever the sync is behind, and only proved bytes can win that place. The rotation goes on, so a better peer is found.

Asking several at once was not built. Each request names the gap that the last answer left, so the first answer would void the rest, and a small one comes first.

**Tests.** `sync/state/tests/dawdlers.rs`, which now also demand an end within ten minutes.

**Cost.** None among honest peers. Chunks kept their shared timeout, which slow peers could still [stretch](404-u9-slow-peers-take-the-window.md).
