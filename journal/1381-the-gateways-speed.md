# 1381. Where a gateway's time goes, and why it copies its events

**Goal.** 20,000 JSON payments a second on four cores, each with its own signature, and under 5 ms added. Four cores give 200 µs for each payment.

All runs are of `bench/gateway`, on 32 cores that other work kept at the load shown, the gateway's four included. So only the processor time means much. Both accounts of each payment are the gateway's, which doubles its events.

| Build | Offered | Load | Settled a second | Storing, mean | Events late by | Processor time |
|---|---|---|---|---|---|---|
| First (34d3b599) | 20,000 | 75; 89; 66 | 10,900; 11,200; 9,500 | 204; 245; 258 ms | 17; 11; 9 s | 139; 153; 147 µs |
| Present | 20,000 | 72; 56; 43; 73 | 9,700; 17,400; 19,300; 13,300 | 215; 128; 42; 163 ms | 1.6; 1.6; 1.8; 3.0 s | 143; 156; 156; 130 µs |
| Present | 10,000 | 67 | 9,400 | 202 ms | 1.4 s | 130 µs |
| Present | 5,000 | 48 | 4,980 | 2.9 ms | 1.0 s | 254 µs |
| Present, on PostgreSQL, whose own time is left out | 5,000 | 50 | 4,970 | 9.2 ms | 1.0 s | 179 µs |

The lateness of events is read from a gauge of whole seconds, so under 2 s means none. **20,000 a second take about three cores. That they add under 5 ms has not been shown**, and needs idle cores.

The profile is flat: a fifth each for Ed25519 and the kernel, and an eighth for the store's skip lists. A payment costs more at a low rate, where few share a commit and its changes of thread.

**Two changes to the serial path.** The first build signed a group on one thread while it held the lock, and events shared the orders' journal, whose writer is exclusive. By the profile's shares, that path alone took about 50 µs a payment, which is all
that there is at 20,000 a second. Now up to four threads sign, and events have a database of their own. The noise hid what each gains by itself. Longer pages of a feed arrived between the two builds, and probably explain why events now keep up.

**Why events are copied.** A call could read the feed itself, but each caller would then verify every entry again, and a search or a list of open holds would read a whole history. The copy is numbered by the store, so one cursor covers the feeds of several
clients, and can point inside a batch. It keeps details sealed, so the database holds no secret, and an old key that is added later opens old events.

**A wrong guess: that `Feed::poll` would do.** After each last page it asks every endpoint how far the log has come. The time from a payment's answer to its event, in seven payments:

| | All four validators up | One frozen |
|---|---|---|
| `Feed::poll` | 6 to 46 ms | 2,007 to 4,007 ms |
| `Feed::next_page`, with `Feed::ask_all` beside it | 9 to 25 ms | 10 to 27 ms |

A Byzantine endpoint can now keep an event back until the next `ask_all`, which begins a second after the last. Only an answer that claims to be complete still waits for a silent one.

**Webhooks** go one at a time, which keeps their order and makes their progress a single cursor. That caps them at one for each round trip. Several in flight would need a record of each, for callers who can read the stream.
