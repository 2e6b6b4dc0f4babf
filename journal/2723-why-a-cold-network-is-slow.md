# 2723. Why a cold network is slow

## The problem

Twenty-four validators on separate machines, which were offered 250,000 transfers a second from idle, settled 118,000 of the first 750,000. Their processors were idle.

## The wrong guess

An idle network times no round, so the forwarding window took it for a near one, and began with an eighth of its budget. The least window, 512 for each of 24 nodes in a quarter of a second, gives 49,000 a second, and 39,000 had been seen. That looked like proof.
But the simulator, with the same code, settled 125,000 of the 126,000 that a first second allows at 150,000 offered. Nine real validators behind the lab's proxy were as quick from idle as from a tenth of the load.

The window now assumes no less than the round trip. With the larger window of [2722](2722-the-walls-behind-the-leader.md), that took the first second's p99 from 295 to 214 ms.

## The cause, as far as a model can show it

Neither the proxy nor the simulator had TCP's slow start, and the kernel at hand had no `netem`. So the simulator gained a model: a connection between sites may send so much in a round trip, and that grows to twice what it has sent in one. Nothing is lost and no window shrinks, which flatters TCP.
Votes wait behind all earlier bytes of their connection, which is harsher than a real link.

Each row is one run of `load --validators 24 --round-trip-ms 80 --clients 2000 --cache-mib 1024 --long-haul-mbit 1000 --cpu-percent 50 --rate 0 --burst 0:2:250000 --seconds 2 --drain 1`, on an early form of the leader that stays.

| | `--first-window-kib` | Thousands settled in each second | p99 in ms | Timeouts |
|---|---|---|---|---|
| Leaders rotate | 14 | **16**, 147 | 221,809 were unsettled a second later | 35 |
| The leader stays | 14 | 45, 395 | 1,574 | 24 |
| And the changes of 2722 | 14 | 53, 404 | 1,478 | 24 |
| The same | 512 | **210, 248** | **209** | 0 |

The first row has the real symptom. A leader's link to a relay needs about 340 KiB in flight, which is five doublings, and forwards and shards meet cold links one after another. That is long enough to fail a view, and the next leader's links are as cold.
A leader that stays pays this about twice and then keeps its links. It will also be paid at a change of leader under a high load, if the new one has never led.

## The options

| Option | Verdict |
|---|---|
| A larger first window on the routes between sites | It is the last row, and takes no code. [The sizing page](../docs/operate/sizing.md#links-between-sites) now advises it |
| The node sends padding until each long link's window is large | Not built. The model would pass it by construction, since its windows never shrink. Whether a real window lasts depends on the congestion control and on `tcp_slow_start_after_idle`, and the padding would queue for seconds on a narrow link. It needs real links to judge |
| The node sets its sockets' buffers | That ends autotuning, and does nothing for the congestion window ([1320](1320-what-holds-real-machines-back.md#cold-connections)) |

**So this is not mended under default settings.** The next step is to repeat the first and the last row on real machines, and then to try the padding there.
