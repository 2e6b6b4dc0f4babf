# 1253. How lanes should be built on the relays

This was the plan. [1300](1300-lanes-as-a-way-to-carry-a-payload.md) has what was built.

**What to expect.** One leader already carries 500,000 transfers a second in [the simulator](1250-which-cap-empties-the-pipeline.md). Lanes would divide its 1.5 payloads for each site among the hubs, and keep checking and spreading going
while leaders change. They will not close that gap of one round, in which no block can be proposed. Only longer terms make it rarer.

| Part | For a hub's batch |
|---|---|
| `Choice`, `Relays`, `Audience` | Use them as they are. They take a length and the quickest seats, and know nothing of blocks |
| `RelayDuty<Serial>` | Keep one for each lane, with the batch's counter as the serial. It bounds one payload only. Headers bound how many a leader has, so a lane needs a bound on unnamed bytes first |
| `Shard`, `erasure::decode` | They carry a `Proposal`, and read only its coding, length and hash. Give a batch's signed header the same three, and a message of its own |
| `PendingBlocks` | It gathers shards inside a block's state. Move the gathering out before sharing it |
| `Message::Relayers` | It goes to the next leader. Send it to each hub too, every few seconds |
| `Shortfall` | It counts by view, so that Byzantine leaders alone do not trip it. Count only batches that a block has named, or any hub could |
| `Budgets` | Headers that are seen earn the payloads' budget, and blocks that a node proposes earn its requests'. Named batches must do both |
| `Turnover` | It reads `payload_len`, which must then be the bytes that a block names |

**The order.**

1. Let the *next leader* spread batches while it waits for its view, and name them in its first blocks. That is one lane, with a sender that is already bounded. It replaces the carryover and the copy to a later leader.
2. Let hubs do the same all the time, and send requests to them.
3. Add complaints, and only then lengthen terms and delete the backlog reports.

Run the scenarios with liars on several seeds from the first day. [Ours passed by luck](1251-site-relays.md#liars) at first.
