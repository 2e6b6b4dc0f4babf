# 3402. What the first fixes after 0.4.0 cost, and what they may have broken

## Beside 0.4.0

2f0f3bd6 and 03413d58 ran in turn, three times each, on an idle machine with 32 cores of an EPYC. The gateways' cores were not kept apart from the load's.

| | 0.4.0 | Now |
|---|---|---|
| `bench/main-job --deployed`: worst-window p99, in ms | 350, 662, 612 | 341, 352, 317 |
| Its median | 217, 232, 231 | 213, 215, 215 |
| Its archive's lag at the end, in s | 0, 0, 0 | **14.9, 14.7, 16.2** |
| `bench/gateway --rate 20000 --seconds 10`: median, in ms | 56, 52, 58 | **All three failed** ([L6001](bugs/L6001-a-burst-of-connections-loses-calls.md)) |
| `bench/iso20022 --rate 2000 --seconds 10`: median, in ms | 78, in the one run that started | **117, 110, 117** |
| Its validator's time for a payment, in µs | 371 | **510, 504, 505** |

Three earlier runs of the main job, before the fixes of history, gave 335, 334 and 330 ms against 482, 737 and 430. The archive's lag was then 0, 5.1 and 15.5 s, so that is older than those fixes. [3001](3001-segments-that-end-together.md) expects up to 10 s.

The ISO 20022 payment now waits twice for the ledger's head ([3440](3440-one-way-in-to-the-iso-20022-desk.md)), and each such wait now takes a check at the cosigners ([C5001](bugs/C5001-a-snapshot-answered-a-read-index.md)). That is the likely cost, and it was not split up.
Three of the twelve runs through gateways failed at their start, two of them on 0.4.0. We guess at a clash of ports in `bench/banking/rig.py`, which checks one port and uses 60.

## Leads, by reading

The fixes of history, the gateway, ISO 20022 and the clients have had no tester on real processes. Two readers who wrote none of them saw no new way to pay twice and no false final answer. They did see these. **None was run.** All but the last two are worse than before the fixes.

| Where | What should happen | The reader's confidence |
|---|---|---|
| `iso/enquiring.rs`, `outbox/denials.rs` | A pacs.028 at a gateway with another store counts as a denial, though it answers only `PDNG`. The pending payment is called off, and its resend gets `RJCT`. An enquiry should peek | 85% |
| `archive/ownership.rs`, `check_before_write` | Each upload first reads the oldest checkpoint. If that is in cold storage, nothing more is archived | 85% |
| `iso/resolving.rs`, `iso/transaction_ids.rs` | After the upgrade, an answer by `OrgnlTxId` gets `PDNG` until every old payment has been opened again, even if it names the bank. Holds expire meanwhile | 80% |
| `payroll/mod.rs`, `outbox/lookalikes.rs` | Only a payroll's first part is checked for a lookalike before its record is written. A later part that has one can then neither be paid nor abandoned | 80% |
| `sending/submit.rs` | After a default import that met a payment with no key, `submit` refuses every keyed file of 0.4.0 | 90% |
| `outbox/denials.rs`, `outbox/readings.rs` | The search for denials loses its progress at any failed page, so on a flapping link an order stays pending | 70% |
| `log/lineage.rs` | An anchor from a forged backup outlives a state sync, and has true segments set aside until a restart | 60% |
| `outbox/journal.rs`, `presence.rs` | One caller over HTTP/2 that stops reading holds the journal's writer for 4 s | 55% |
| `intake.rs` | A JSON hold that gets 422 has still used its UETR, which is `PDNG` for good in ISO 20022 | 90% |
| `outbox/readiness.rs` | An import by 0.4.0, after one by 0.5.0, declares more than is known. A key of a left-out outbox then pays again, as before S702's fix | 80% |

The tester of the upgrade added two. A pause of over 256 ms at a needed cosigner overflows the 64 questions that a seat keeps for a reader. And a node that is paused while it answers a roll call takes that for a slow disk, and can delay its `close` by up to 30 s.

## Fixes that are written and not finished

The history keeps two commits that are not in the tree. 8694c20c closes the rest of L5008 and L5009, and no test of real processes has run on it. 5bc61ea9 is for G5013, G5015 and G5018, and its new test of G5018 fails.

## A test that failed once

`with_one_of_four_dead_a_restored_node_and_a_killed_or_restored_cosigner_stop_receipts_for_under_two_seconds` saw a gap of 4.4 s, in a run of all the clocked tests beside three builds. Its median was 708 ms. It then passed 15 of 15, and failed 2 of 2 with up to 400 ms added to each sync.
So we take the builds' writes for the cause, which [the stages](3400-checks-in-stages.md) keep away from it. That is inferred, since the run's syncs were not measured.

## A test whose mock lied

`a_site_that_lags_says_of_no_settled_payment_that_it_is_on_hold_or_rejected` had passed 30 of 30 on busy cores, and then failed in a full run on idle ones: the lagging site said `ACSP` for a settled payment. It did not fail again in 16 tries, so the cause is by reading.
The site's only endpoint was a mock that replays its last proofs, also for the linearizable question about the head. No client can catch that. The test passed only when something else had shown the gateway a later position, or had made its feed fail. A real node that is cut off refuses that question, and the mock now does too, in that test and in the one beside it. That change has had no second reader.

A gateway that finds a repeated payment's hold already placed still says `ACSP` on the strength of its first wait for the head. A second wait there would also cover an only endpoint that lies.
