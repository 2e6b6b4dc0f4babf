# 864. BUG: K20, a bucket for all messages holds up honest relays

[Useless messages are read without limit](733-useless-blocks-are-read-without-limit.md). That part of [K20](199-a-crowd-on-eight-cores.md) is still **open**. This is the attempt that failed.

**Size is not the cause.** A liar that sends empty blocks of 443 bytes, 60,000 a second, keeps the thread for peers busy for 3.4 s of 5. With blocks of 1.6 MB it is 3.9 s. So a bound must count every message.

**What was built**, in the replica and the simulator. Each peer had a second bucket, for all that it sends except forwarded requests, charged [as of its last pong](860-a-link-that-stood-still.md). Each header that the recipient admitted
added four times its payload and 8 KiB, and each request to a peer paid for its answer beforehand. The bucket counted only while the recipient had committed within the last second, since a node that is behind cannot tell what is useless.

| Bucket and rate | The thread's time under one liar's large blocks, of 5 s | An honest link was held up |
|---|---|---|
| None | 3.9 s | No |
| 8 MiB, 1 MiB/s | 0.07 s, but still 3.9 s in an outage | Yes, at a round trip of 200 ms |
| 32 MiB, 4 MiB/s | 0.16 s | Yes, at 20 ms |

**How it failed.** Three Byzantine leaders of ten each gave one honest relay a window of the largest shards, just as their views timed out. The relay passed them on, as it must. They reached the others after the view had ended,
so those admitted no header, and stopped reading the relay's link, votes included. That is worse than the flood, since it silences the honest validator of the attackers' choice.

A relay can be made to send each peer 64 MiB, divided by the seats, in each Byzantine view. A rate that allows for that, from every liar, is no bound where processors are short, and that is where the flood delays transfers.
A fix needs blocks and shards to have a connection of their own, or a recipient to say how much it wants. Neither was tried.

**Test.** `allowance::a_validator_reads_few_blocks_that_it_has_no_use_for` is still expected to fail.
