# 216. G3: one endpoint exhausted a client's memory

**How it showed.** A message of 15 MB was copied for each of a million tags. A follower kept 512 rejected certificates of 15 MB. Twelve million empty refusals ended a JVM.

**Cause.** Answers were bounded far above what an honest node sends, and parts of them were copied or kept.

**Fix.** An answer is at most 2 MiB in Rust and Java, but for the status, and 1 MiB on a stream. In Rust a message is cut to 500 characters, a response answers at most 65,536
calls, and a certificate with more signers than any committee is refused before it is remembered.

**Test.** `memory.rs` and `MemoryTest`.

**Cost.** None.
