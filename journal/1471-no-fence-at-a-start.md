# 1471. A starting gateway does not fence off what it may have forgotten

**Problem.** [G30](1430-a-store-that-goes-back.md#what-is-left): a forgotten request above the highest used sequence leaves no sign, and can be paid beside its repetition.
A fence would make every sequence that may have been signed final, before any key is taken for new. None of these was built, so the figures are arithmetic on [1381](1381-the-gateways-speed.md), where 20,000 payments a second take three of four cores.

**Every start must fence.** A backup holds any mark of a clean stop that the store held. PostgreSQL's start time does not help, since a dump can be loaded into a running server.
**And both sites must stop signing meanwhile,** or the voids race the other site's new orders, and call them off for good. Today a restart of one site does not stop the other.

| Option | Sound | Cost |
|---|---|---|
| Sign at most W beyond what has committed, and void W at a start | Yes | By Little's law, 20,000 a second with waits of a second need a W of 20,000. A bank with ten payments a day pays that too. It is 20,000 entries that the log keeps for good at each start, and in each turn of a crash loop. The pause is about a second, and its backlog takes three more. With a hardware module at 5 ms a signature, it is 25 s on four threads |
| The same with a W of 64 | Yes | At 100 ms a commit, a bank makes 640 payments a second |
| The same, with W as a setting | Only if it is never lowered | The store that knew the old W is the one that was lost |
| Fill the range with new orders, not voids | No | Any of them may be the repetition, while its first request waits further up |
| Give each request a deadline D after the last certified time, and wait at a start until the ledger's time has passed it | Yes, as it goes by receipts | Each start stops payments for D. Any wait over D has every request refused and signed again, which adds load just when the network has too much. [Bursts have queued for 99 s](907-a-burst-on-a-starved-host.md) |
| Lease sequences: commit a void ahead, and sign only below it. Recovery already voids the gaps below the highest used sequence | Yes | The lease can follow the load, so a quiet bank voids a few dozen. At full speed both sites still pause for a second's worth. A burst waits for a commit before it is signed, and during a halt orders beyond the lease get 503, not 202. The client always has a gap, so each use of the command, which starts a recovery, would void a lease too |
| Replace the client's key | Yes | It takes one entry, but needs a new key at both sites for each start |

**Decision.** G30 stays open. The fixed window and the deadline cost too much at every start. The lease is the best that a gateway can do alone, and its cost may be bearable.
But it redesigns how two sites share sequences, and a mistake there calls off sound orders at an ordinary restart, while G30 takes a lost store and a stalled network at once. It should not land before it has been timed at full speed and has passed `bench/day`.

The cheap cure lies in the ledger: one request that voids every unused sequence below a number. `BeyondWindow` already bounds what can run, so a gateway would only have to keep within that bound. A fence would then be one signature and one commit at any load.
