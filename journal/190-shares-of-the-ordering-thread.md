# 190. C7: small messages from admitted peers took over the ordering thread

**How it showed.** 441 keys of 49 small members sent one validator false checkpoints, of 256 bytes each. A transfer that needed its vote took 60 to 101 s.

**Cause.** All messages waited in one first-in, first-out queue, and a turn handled them all. Each key's part of it was bounded in bytes, and not by what its messages cost.

**Fix.** Peers' messages wait in a fair queue by member, which is charged the time that each takes. A turn handles 20 ms of them, and then the replica advances (`node/src/runtime/shares.rs`). QCs are verified later, outside that
account, so a ban now also covers the other keys of the member that have no seat.

**Tests.** The unit tests in `shares.rs`, and one of the ban. `peer_flood.rs` has the attack on real processes.

**Cost.** One reading of the clock, and a few look-ups, for each message. The simulator does not model these shares.
