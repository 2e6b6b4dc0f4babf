# 1410. Python and Java put a batch through the retry loop of a lone call

**Problem.** Python settled about 250 single transfers a second and read 225 balances, and a balance cost Java 340 µs. Both already remembered the certificates that they had verified. But Python made an HTTP call for each request, and at
that rate nearly each receipt had a certificate of its own. For each balance, both hashed four paths of 37 levels, and read three files and a folder.

| Design | Verdict |
|---|---|
| A quicker HTTP library | Not built. Each receipt would still bring its own proof, task and retry loop |
| Lasting streams with credit, as Rust has | Not built. It is a second policy of failover beside the first, which takes 700 lines in Java |
| A first try on a stream, and then the old path | Not built. A stall would drop thousands of calls onto the slow path, just when speed matters |
| **A batch is one call of the existing retry loop** | Chosen. An attempt sends what is still unanswered as one message on a stream of its own. Hedging, ejection and declines did not change |

A batch is formed after all its reads began, so one look at the shared position serves them all. Python speaks gRPC through `httpx`, with one connection for each batch that is under way. `grpcio` would have brought a second TLS, with other
rules for certificates, and threads that do not survive a fork. An endpoint behind a proxy for HTTP/1.1 worked in the first release, so an attempt there makes lone calls.

## What each change gained

These are µs of processor time, from single runs on a machine whose load was 35 to 60. [The older results](performance-history.md#python-and-java) have the alternating runs.

| Python, 2,000 calls at once | A transfer | A balance |
|---|---|---|
| Before | 4,700 to 6,200 | 5,300 to 5,800 |
| Batches, with the freeze and the state's upper nodes hashed once | 263 | 184 |
| Fields read with `struct`, and an entry hashed from its bytes; from here on under a sampling profiler | 286 | 207 |
| No decoding of a request that was just signed or sent, and timers that calls share | 235 | 147 |

The third row's gain is hidden by the profiler's cost. It shows in the log, which takes 35 to 40 µs an entry where it took 44.

**The target of 8,000 transfers a second is missed here.** It needs 125 µs. Signing alone takes 56, since a hedged signature is six calls into libsodium. The two looks at the record of renewals take 22, and pairings 12. The profile blamed
the garbage collector for 40, but `gc.freeze` gained only 9, and a higher threshold 15. A `Bundler` removes most of these costs.

## Java

Balances went from about 320 µs to 77 with 64 threads, 50 with 512, and 19 in one call. Making batches wait 2 ms for each that was under way, as Python's do, changed 91 to 89, so it was taken out before it was committed.

Those figures are for a network that settles nothing meanwhile. With one payer beside it, a call for 30,000 balances met 67 ledger heads, and took 111 and 123 µs for each balance. Bouncy Castle's pairing is the likely cause: a lone transfer,
which needs one, takes 23 ms. `blst` should be many times quicker, but the SDK promises to have no native code.

## The checks

Most of their time is waiting for timeouts and closes. So Python's tests run in four processes and Java's in three, each with its own localnets, and no test changed. Python's ports were a guess among 1,000 ranges, and are now claimed.
`strace --seccomp-bpf` would have made the tests of kills quicker, but it then never delivered the injected signal. Running their Java programs with only the quick compiler made them slower: 307 s against 135.
On two busy cores, Python's check takes 4 minutes. Java's takes 7, for classes that add up to 17.

**Not done.** Statements and feeds still ask for pages of 100, and check each entry's proof alone.
