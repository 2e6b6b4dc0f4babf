# 2863. Remainders that have no marked test

The testers of the staying leader, the index, the gateways and the SDKs left these. Each lacks the marked test and the row that an open bug should have, so none is counted in the known issues. None is known to pay twice or to lose an entry.

| Where | What | More |
|---|---|---|
| The index | One that stays over 400 ms behind gives a busy account `NOT_YET`. The old index answered, and its test was deleted with it. This is from reading | [2910](2910-a-test-of-the-index-and-the-archive.md) |
| The index | An old hole that cannot be filled keeps newer ones from being filled, by reading. A cold object under a hole is asked for several times a second | 2910 |
| The gateway | With `wait=0`, a new order can be called off if the fence over its block was waived. Nothing is paid | G903 |
| The gateway | With key files, callers that poll a sibling for a key in flight stall its order. On separate stores nothing bounds that | 2905 |
| The gateway | A restarted store grows by 40 MiB with no call. Reads around a waiver are slow once events are pruned | 2802, I902 |
| The gateway | Five of the model's 22 flaws have no test of the real code, and the lab's checker does not know key books | 2780, 2781 |
| The gateway | `a_forgotten_return_that_settles_just_before_the_fence…` no longer stages the race that it names | 2905 |
| Disasters | A copy of a home below protocol version 4, made after it has reported, holds the key that vouches for its report | N722 |
| Outboxes | Six hosts that share a sender with half tags got 11 needless *unknown* answers in 480. After any waiver, an import cannot tell waived gaps from others | S905, S906 |
| The SDKs | A deadline does not end the wait for an external signer | 2915 |
| The leader | One that stuffs its blocks and commits slowly held a transfer for 4.9 s on slow machines, against 3.4 s under rotation. By reading, an overloaded censor could give one client a request every 2 s for a whole term | 2900 |
| The simulator | Most scripts still run with leaders that rotate, and about 160 also with one that stays. Of 91 more that were tried that way, 21 failed, mostly in waiting for a turn, and 23 did not end in 40 s | 2900 |
