# 3401. Testing the scheme, the follower and a bank's deployment

Three testers took the release programs of 50ad08cc, unchanged and as separate processes. One took the clients and connectors, one the operator's tools, and one the core. A fourth then tried protocol version 5 and the fixes of access, on 011facf1.

## What they found

No tester found a lost entry or a fork. Most finds are where two new features meet, such as a queued payment and a change of BIC, or a business day and an export.

| Tester | Found | Fixed |
|---|---|---|
| Clients and connectors | N6001 to N6011 | None |
| The operator's tools | O6001 to O6014. O6004 is N6005 | [O6007](bugs/O6007-old-keys-moved-the-settlement-account.md) |
| The core | P6001 to P6004 | [P6002 and P6004](bugs/P6002-P6004-version-4-had-changed.md) |
| The fixes | Q6001 | None |

Each open one has a file in [bugs/](bugs), and a row in [the known issues](../docs/reference/known-issues.md#found-in-050). None has a marked test, and none was run again after the later fixes.
Each symptom was seen on the real programs, and each control passed. The causes come from reading. The proposed fixes were never built, and most are the writer's inference from those causes.

A *tier 1* bug loses data, moves money wrongly, gives a false final answer or halts the log. *Tier 2* is any other wrong answer, leak, crash or hang. *Tier 3* delays, refuses or misleads.

## How the steps are set up

The testers' scripts are not kept, so each file gives its steps. They use these terms:

- **Start two banks.** Run a localnet, and make its members A and B banks. Each has a BIC, a client, a listed account with 5,000.00 EUR, an encryption key and a gateway. Account 0 has money to spare.
- **Sponsor a participant.** The governors pass `governor add-participant BIC --name NAME --sponsor MEMBER`. The sponsor opens an account, and lists it with `member set-participant-accounts`.
- **Close the day early.** Pass `governor set-cutoff HH:MM:SS --time-zone UTC --from today`, with a time a few seconds ahead. To close the next day too, do the same in the zone `+14:00`, which works after 10:00 UTC.
- **Delete a segment.** A restart of the localnet begins a new segment. So restart before and after the entries that are to be lost, close the epoch, and delete that segment's files in each validator's `data/` while all are stopped.
- **Waive it.** Read `history_gap` from the status, pass `governor waive-history FIRST LAST`, and wait until the validators are whole.
- **Run a bank.** Follow [the trial](../docs/operate/trial.md), beside a localnet.

## What held

"Held" means that it was exercised with no breach, which is no proof. The machine's load was 60 to 460, so few limits of time were judged.

| Run | What it did | Result |
|---|---|---|
| A storm on the core, 14 whole runs | Four or five validators, with kills, power losses, bursts and state syncs, while the scheme's rules kept changing | A serial model agreed with every outcome, balance and statement, for about 13,000 receipts. No faults were planted in that checker this time |
| The lab, 28 runs | 4 to 36 validators, with drawn liars and faults | The lab's own checker passed them |
| A record through gateways, one whole run | 11,450 entries, with PostgreSQL | Only C5003 showed, which was known |
| Lasting faults, and rot | 19 faults, with and without a spare validator. 16,000 rotten bytes in each closed segment at all four nodes | With a spare, a node that could reach a quorum waited 1.5 s at most, unless it was the faulty leader. All entries were served |
| The scheme at its limits | 4,096 participants, 16,384 accounts, 1,024 cut-offs, and members with no node | Held |
| A storm on the follower, two runs | 44,649 and 59,554 rows over three business days, with killed followers, restored databases, emptied disks and a disaster recovery | Rows, balances, caps, days and two gateways' statements agreed with the log, but for O6005 |
| A storm on the connectors | Faults under load, with key files, pruning and a dropped database as options | It found nothing |

The tester of the core exercised none of P20, P40, P41, P50, P60, P63, P64, P69 and P79, among others. C5001, C5004 and C5005 still showed there, and have been fixed since.

## Leads that nobody has followed

- Parity now begins at 8 MiB/s, and takes the newest segment first. By arithmetic a segment waits about 100 s at 200,000 transfers a second, where P146 says about a minute.
- A validator with under a twelfth of the stake that has timed out draws no objection. By reading, it is then silent for a whole term.
- At the largest scheme, each `SetParticipantAccounts` goes through the whole scheme, and any number may be sent. No flood was tried.
- An export keeps tomorrow's cut-off for good, even if that was meant for one day.
- Six of the lab's runs had waits of 11 to 26 s, amid kills and restarts. Only one was looked into, and slow starts seem to explain it. They should be repeated on a quiet machine.
- By the guide, the ISO 20022 inbox stops at the payment of O6012.
- A stall of the index, and more than 36 seats, were not tried.
