# 2762. One arena stays

**Problem.** The node's allocator has one arena and small caches, [for the sake of memory](043-the-allocator.md). At high rates its lock shows in the API's profile.

**The trial.** The same binary, with `_RJEM_MALLOC_CONF=narenas:16,tcache_max:32768,dirty_decay_ms:10000`. Three runs of four seconds each, overloaded in bulk, on a quiet 32-core EPYC without IFMA.

| | One arena | Sixteen |
|---|---|---|
| One validator: the API's µs a transfer | 2.8, 2.7, 2.7 | 2.1, 2.1, 2.1 |
| The same: all threads | 29.6, 29.5, 31.2 | 28.4, 27.1, 28.9 |
| The same: most resident MiB | 223, 225, 221 | 321, 322, 306 |
| Four validators: all threads | 22.7, 19.9, 21.3 | 21.3, 20.5, 21.1 |
| The same: thousands a second | 259, 304, 277 | 285, 298, 285 |
| The same: most resident MiB | 419, 428, 428 | 624, 628, 587 |

**Choice.** One arena. Sixteen save a fifth of the API's time, and at most 7% in all, which with four validators is within the noise. They take 40 to 50% more memory within seconds, and several arenas were what left a node larger
after each stall. The three settings were not tried apart. It is worth another look once signatures no longer take two thirds of the time.
