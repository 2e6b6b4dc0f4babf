# 165. G5: retired keys were believed though most endpoints knew better

**How it showed.** With three honest endpoints 240 ms away, the command read a forged balance five times in a row. An idle Rust client took
a forged receipt, and paid one key twice.

**Cause.** A poll for checkpoints ended 200 ms after its first answer, which was the forger's. The Rust SDK waited only for its first poll
ever.

**Fix.** In all three SDKs a poll ends when most of those asked have answered and say that they have caught up,
or all have answered or timed out. Nothing is believed on a
poll that began over 30 s ago, by the system's clock, which unlike the monotonic one runs while a machine is suspended. `receipt verify`
fails if its poll does, unless it is given `--offline`.

**Tests.** `distant.rs`, `idle.rs`, `test_slow_honest.py` and `DistantTest`.

**Cost.** A new or idle client waits for the median endpoint and not the fastest. If half of its endpoints are silent, that is three
seconds. A client that reaches no honest endpoint in that time can still be deceived, as can one whose epoch closed within the last poll's
30 s.
