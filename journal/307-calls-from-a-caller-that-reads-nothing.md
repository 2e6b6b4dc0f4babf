# 307. X8: a caller that read nothing could leave streams behind without end

**How it showed.** One connection let its socket fill up, and then made calls and withdrew them once they were answered. The node grew by 300 bytes
for each, charged to nobody: 18 MiB in 15 s. The admin port has the same server, and asks for no token.

**Cause.** The HTTP/2 library goes on reading while it cannot write. It keeps a withdrawn stream in its queue of those with something to send, and no longer counts it as open.

**Fix.** A connection is closed after 1,024 calls with no write getting through (`runtime/blockage.rs`). To stop reading instead could deadlock with a client that
finishes a write before it reads.

**Test.** `a_caller_that_reads_nothing_cannot_withdraw_calls_without_end`.

**Cost.** An uncontended lock for each write and each call. A caller that reads a little now and then can keep 1,024 such streams for each frame that waits ahead of them.
