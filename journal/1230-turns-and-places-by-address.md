# 1230. Turns and places go by address

**Problem.** Two faults kept new callers out. A flood of ClientHellos filled the kernel's queue, where [paced accepting](906-everyone-dials-at-once.md) had
left callers to wait ([Z30](997-a-flood-of-handshakes.md)). And a node that asks for no credential counted every connection as authenticated, so 8,192 idle ones held
its table for ever. Both had one cause: something scarce was given out in the order of arrival.

**The rule.** Every source has an equal chance of the next turn, and a full table takes its place from the source that holds most. One structure, `Crowd`, applies it in logarithmic
time to four tables: connections that wait for a handshake (new), those in their handshakes, a localnet's guests (new), and strangers on the peer port.
The API, the peer port and the cosigner now empty the kernel's queue into such a lobby, and begin sixteen handshakes from it in each turn of the thread.
The peer port had no pacing at all, though its handshakes run on the clients' thread.

| Option | Verdict |
|---|---|
| A limit on each address's rate | It needs a number. Two thousand honest callers behind one proxy dial at once after a start, and would wait for an idle processor |
| Empty the kernel's queue into the 1,024 places for handshakes | That is 906's bug again: an honest burst evicts itself. So the API's lobby also borrows every place that no client holds |
| The turn goes to the source that has *fewest* waiting | A flood that keeps just one waiting at each address would starve any proxy with two |
| Break ties by a lot that is drawn once, on arrival | The survivors come to hold all the good lots. So it is drawn at each eviction |
| Evict idle connections within a credential too | A credential harms only itself, and `429` tells its owner so. Left as it was |
| **Turns by lot, places from the largest** | Chosen |

Only the last was built. One validator had one core of a busy machine, in a release build. A stranger dialled from nine addresses of the loopback network for 7 s,
and kept its latest 18,000 sockets open. Forty callers from a tenth address each asked for the status, with 5 s for each step.

| Dials a second | Each sends | 1b93e7e4: failed; median and slowest of the rest | Now |
|---|---|---|---|
| 6,000 | A ClientHello | 3; 0.97 s, 4.1 s | 0; 24 ms, 43 ms |
| 20,000 | A ClientHello | 3; 3.1 s, 5.2 s | 0; 50 ms, 79 ms |
| 20,000, again | A ClientHello | 2; 3.8 s, 5.2 s | 0; 63 ms, 94 ms |
| 6,000 | Nothing, and no TLS | 13; 1 ms, 4 ms | 0; 1 ms, 4 ms |

**What remains.** A caller that shares the flood's address has only the flood's own odds. A flood that is faster than `accept` still fills the kernel's queue.

**Tests.** Z30's expected failure asked that an address be refused after 300 abandoned handshakes, one at a time. An idle node has no reason to do that, and 997 said that
the test proved nothing. Its successors ask that a caller overtake a flood. A test that a third connection is closed while two idle ones hold the table stated the second fault as a rule.
Its successor still checks that the table holds no more than its limit.
