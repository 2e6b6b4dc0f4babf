# 2802. Events from memory, and fewer round trips

ISO 20022 on a PostgreSQL that is 2 ms away carried about 300 payments a second, and the gateways added 150 ms to a payment even on a folder. A webhook carried 320 events a second.

## Why

The connector keeps no state. It works each payment out from the events with its UETR, and did so from the store about eight times on each side. Each time took a read of the horizon, a scan of the index and a read of the events. An event also had to be committed before anyone saw it, and three steps each waited for up to 20 ms for a new copy of the directory.

## The options

| Option | Verdict |
|---|---|
| Let concurrent reads share a statement | Kept. It lifts the rate, but each step still waits for its round trips |
| Keep each open payment's state in memory, apart from the events | Not built. It is a second copy of the rules, and must be told of every event |
| Keep the latest events in memory, and note which references have no earlier ones | Chosen. The rules do not change, and a payment reads the store once on each side, to learn that its UETR is new |
| The same, but show an event only after its commit | Three round trips and a sync, twice for each payment |
| Events in a local folder, beside PostgreSQL | A released configuration names no folder, and webhooks' old cursors live in the database |

An event may be given out before it is stored, because it is proved and its cursor is a place in the log. A crash only has it copied again.

One rule did rest on the shared store. An answer that names only a UETR is refused if two banks have paid under that. If one site has delivered the second payment and the other has not seen it, the other would accept the first, which may be a stranger's cent. So a second payment is delivered only once it is stored, and a gateway on a shared store looks at the store's horizon before it takes such an answer.

A memory that is given up, as when the store fails, must not let the horizon go back, or an ending would be skipped for want of its hold. The stream then fails until the store has as much as memory had.

## Batches of webhooks

Several posts at once would lose the order. A batch keeps it, and takes whatever is waiting, so a quiet account waits no longer than before. A batch that is made again after a takeover may end elsewhere, so each item has its own id.
