# 195. C9: one slow clock stopped a bare quorum

**How it showed.** One validator was down, and the quorum needed another whose clock was a minute slow. That one voted only in its own turns, and had too little stake to get any.

**Cause.** A leader always dated its blocks by its own clock, and a vote for a block from the future waits.

**Fix.** A pong carries its sender's clock, which shows how far that is behind at least. A leader that is over two seconds ahead of every quorum that is present dates its blocks by the best such quorum's slowest clock.
Adding only the least step after failed views was rejected: after any outage, requests would then settle long after their deadlines.

**Test.** `slow_clock.rs`.

**Cost.** A field in a peer's status. While a quorum needs a validator, that one can hold block time back, as it could hold up every commit before. Byzantine validators that claim true clocks and do not vote
needed [a second fix](291-a-slow-clock-that-is-hidden.md).
