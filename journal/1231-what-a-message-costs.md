# 1231. The API pays by the message, so messages gather

**Problem.** The API's thread was the first to fill. With 16 validators, 2,000 clients and 43,000 transfers a second, it took 2.6 of a validator's 14.2 µs. That is 42 µs at the one node that takes a transfer:

| Writing a socket | Reading one | HTTP/2 and its tasks | gRPC and our streams | Routing calls and replies |
|---|---|---|---|---|
| 8.5 | 5.3 | 13 | 11.5 | 4.2 |

**The roofline.** Most of that is paid for each message, on memory that has left the caches, and a small client puts one transfer in a message. The two system calls alone are 14 µs. The work for each call is about 4.
So tuning can gain little, and only fewer messages can gain much.

**All these figures are from a machine with one to four times more runnable threads than cores.** The same binary took 24 and 46 µs a transfer in runs one after another. So each pair ran side by side, as two networks of one validator.
The highest rate was not measured.

| Change | Load | The API's µs a transfer, before | After | Verdict |
|---|---|---|---|---|
| Calls go to the replica together, and replies through mailboxes | 8,000/s, 500 clients | 28.9, 33.6 | 28.0, 33.4 | No gain seen. Kept, since a starved thread batches by itself and hides the wake-ups that it should save |
| A runtime and a table of waiting calls for each client thread, and a thread for three cores | | | | Not measured with several threads. It removes the one task that every call passed |
| **Gathering** | 25,000/s, 500 clients | 35.8, 36.2, 35.5 | 31.5, 31.4, 31.8 | The generator took 6% less. p50 went from 61-75 to 69-74 ms |
| The same | 25,000/s, 125 clients | 16.2, 16.5, 16.1 | 14.2, 15.9, 15.0, under the profiler | The generator took 18% less. p50 went from 91-117 to 111-143 ms |
| jemalloc keeps free pages for 10 s | 8,000/s | 42.3 | 33.4 | Not shown: one pair, and the threads that hardly allocate differed as much |
| jemalloc with larger caches and slabs | 8,000/s | 35.7 | 38.3 | No gain |

**Gathering.** A client thread that is awake for over a quarter of its time states a `gather_ms`, which reaches 32 at 65%. The Rust SDK leaves that long between a stream's submissions, and the node between its receipts.
A call with no other outstanding never waits, nor do 32 together. The period is also in proportion to the thread's calls, up to 10,000 a second, so a node that is busy serving state to a newcomer adds nothing to a handover's latency.
The runs above had 15% and 45%. We raised both afterwards, without measuring again, because 25 ms is too much to pay while there is room.

**Wrong guesses.** That the allocator or the channels would matter: the profile is flat, and outside the kernel no function has a tenth of it. Serving the stream without tonic would save about a tenth by the profile, and was not built.
