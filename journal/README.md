# The journal

The journal says how Epochal came to be as it is. Each entry gives a problem, the options with their numbers, the choice and the wrong guesses.
[The manual](../docs/README.md) says what is true now.

| To learn | Read |
|---|---|
| Why the design is as it is, in five minutes | [The guide](GUIDE.md) |
| What was tried and lost, which guesses were wrong, and which targets were missed | [What failed](FAILURES.md) |
| How a bug showed, and how it was fixed | [The bugs](BUGS.md) |
| Everything about one subject | The index below |

## How to read an entry

An entry is not rewritten when a later one overturns it, so look at the index's last column first. An entry's figures are those of its own day.

An entry's number shows which release it led to. Entries name a release by its commit.

| Entries | Led to | Which later entries call |
|---|---|---|
| Below 1000 | 0.1.0 | 1b93e7e4, or "the first release" |
| 1000 to 1699 | 0.2.0 | 02233261 |
| 1700 to 2499 | 0.3.0 | 486dc0ef |
| 2500 to 2999 | 0.4.0 | 2f0f3bd6 |
| From 3000 | 0.5.0 | |

Entries before 074 may use the project's earlier words: *liar* for a Byzantine validator, *copy* for state sync, *stripe* for a shard,
*seal* for a commit proof, *statement* for a ledger head, *Trust* for the light client, *round* for a QC's latency, and *wait* for
a transfer's. The files and types that they name may have moved.

## The subjects

Within a subject, the oldest entry comes first. Add a new one at the end of its subject.

- [The goal, and the shape of the code](#the-goal-and-the-shape-of-the-code)
- [The main job, measured](#the-main-job-measured)
- [Consensus, and spreading blocks](#consensus-and-spreading-blocks)
- [Handover, keys and membership](#handover-keys-and-membership)
- [The ledger and its state](#the-ledger-and-its-state)
- [Banking rules, and the scheme](#banking-rules-and-the-scheme)
- [The log, the archive and catching up](#the-log-the-archive-and-catching-up)
- [Statements and feeds](#statements-and-feeds)
- [Clients, the SDKs and overload](#clients-the-sdks-and-overload)
- [Paying once: idempotency keys](#paying-once-idempotency-keys)
- [The gateway, and ISO 20022](#the-gateway-and-iso-20022)
- [Signatures, memory and operations](#signatures-memory-and-operations)
- [Testing](#testing)
- [Where the replaced designs are](#where-the-replaced-designs-are), and [older results](#older-results)

## The goal, and the shape of the code

| | Entry | Since then |
|---|---|---|
| 001 | [The main job, and the number that matters](001-main-job.md) | |
| 015 | [The shell: threads, links and the allocator](015-the-shell.md) | The allocator is superseded by [043](043-the-allocator.md) |
| 023 | [Where the protocol as built departs from the first design](023-departures.md) | |
| 074 | [Parts that own their state](074-parts-that-own-their-state.md) | Continued in [1000](1000-subsystems.md) |
| 088 | [Counting the mechanisms](088-counting-the-mechanisms.md) | Continued in 1531 |
| 1000 | [Subsystems between the replica and its parts](1000-subsystems.md) | |
| 1530 | [What the servers, the fetchers and the file writers share](1530-what-the-servers-and-fetchers-share.md) | |
| 1531 | [Switching the replica's mechanisms off](1531-switching-the-mechanisms-off.md) | |
| 1550 | [Where a rule is written down](1550-where-a-rule-is-written.md) | |
| 3340 | [A manual that a newcomer can follow](3340-a-manual-for-a-newcomer.md) | |
| 3360 | [A newcomer follows the manual](3360-a-newcomer-follows-the-manual.md) | |

## The main job, measured

| | Entry | Since then |
|---|---|---|
| 1011 | [A guard on the main job](1011-a-guard-on-the-main-job.md) | |
| 1105 | [The main job without the throttle, and with cosigners](1105-the-main-job-with-cosigners.md) | |
| 1106 | [What the cosigner costs, and a lighter scale model](1106-the-cosigners-cost-and-a-lighter-model.md) | |
| 1131 | [A slow disk costs latency, and not throughput](1131-slow-disks.md) | |
| 1132 | [The main job with site relays and a faster ledger](1132-the-main-job-with-site-relays.md) | |
| 1133 | [On one machine, the faster parts do not show in the whole](1133-the-same-work-on-one-machine.md) | |
| 1320 | [What holds real machines back](1320-what-holds-real-machines-back.md) | Revises 1250 |
| 1422 | [The main job, and 150 validators with cores to spare](1422-the-main-job-again.md) | |
| 1561 | [Who waits longest in the main job](1561-who-waits-longest.md) | |
| 1640 | [The figures on one machine, and what got worse](1640-the-figures-on-one-machine.md) | |
| 2450 | [The last checks of the fixes](2450-the-last-checks.md) | Measured |
| 2580 | [A lab that runs what a bank runs](2580-a-lab-that-runs-what-a-bank-runs.md) | Measured |
| 2722 | [The walls behind a leader that stays](2722-the-walls-behind-the-leader.md) | Simulated |
| 2723 | [Why a cold network is slow](2723-why-a-cold-network-is-slow.md) | Simulated |
| 2724 | [A real close, traced](2724-a-real-close-traced.md) | Its early proposals were [taken back](bugs/R881-stale-proposals-behind-a-slow-first.md). Continued in [2930](2930-the-calm-tail-is-gathering.md) and [3021](3021-the-leaders-checks-and-the-spare-hop.md) |
| 2861 | [The staying leader on many machines](2861-the-staying-leader-on-many-machines.md) | Continued in [3000](3000-where-the-time-goes.md) and [3020](3020-complaints-come-first.md) |
| 2930 | [The calm tail is the API's gathering](2930-the-calm-tail-is-gathering.md) | Mended by 3080 and 3081 |
| 3000 | [Where the time goes in the main job](3000-where-the-time-goes.md) | Continued in [3002](3002-following-the-bottleneck-on-many-machines.md) |
| 3001 | [Every validator ended its segment at the same moment](3001-segments-that-end-together.md) | |
| 3002 | [Following the bottleneck on many machines](3002-following-the-bottleneck-on-many-machines.md) | Measured. Its misses are traced in [3220](3220-liars-among-150.md) and [3240](3240-a-newcomer-on-a-busy-log.md) |
| 3061 | [What a deployment adds, a quicker start, and what keeps a validator from a million](3061-what-a-deployment-adds-and-a-quicker-start.md) | Measured |

## Consensus, and spreading blocks

| | Entry | Since then |
|---|---|---|
| 002 | [Our own ordering core: linear PBFT on a chain](002-ordering.md) | |
| 003 | [Spread a block through some relays, not none and not all](003-spreading-blocks.md) | Revised by [033](033-distance-and-copies.md) (near relays) and [048](048-uncommitted-chains.md) (the length of a shard) |
| 024 | [How often to propose, and how many blocks to keep in flight](024-pace-and-window.md) | Revised by [032](032-pace-under-shortage.md) |
| 025 | [What sets the tail: changes of leader, and overload](025-terms-and-overload.md) | Revised by [030](030-terms-and-failed-leaders.md) (leaders), [027](027-silence-and-overload.md) (overload) and [049](049-shares-by-member.md) (serving blocks) |
| 026 | [A second vote to commit, where it pays](026-confirmations.md) | Revised by [075](075-collectors.md) and [104](104-where-a-round-goes.md) |
| 030 | [How long a term lasts, how a dead leader is passed over, and two stalls](030-terms-and-failed-leaders.md) | The failure detector is revised by [075](075-collectors.md), and the length of a term by [090](090-short-terms.md) |
| 032 | [What a leader should do when processors are short, and what holds it up when they are not](032-pace-under-shortage.md) | |
| 033 | [Near relays, and copies that give way](033-distance-and-copies.md) | More relays are near, since [104](104-where-a-round-goes.md) |
| 037 | [Slow leaders, by nature and on purpose](037-slow-leaders.md) | Ending a term early is removed by [090](090-short-terms.md) |
| 038 | [Why starved validators stalled](038-starvation.md) | |
| 048 | [Validity rules, not eviction, bound an uncommitted chain](048-uncommitted-chains.md) | |
| 066 | [The leader handles batches, and blocks grow with the rate](066-batches-at-the-leader.md) | |
| 067 | [Compact blocks and a faster log tree, with no change for clients](067-compact-blocks.md) | |
| 075 | [A collector of votes in every site, and noticing a frozen leader](075-collectors.md) | The election is replaced by [1272](1272-collectors-by-site.md). Terms are shortened by [090](090-short-terms.md). Proposing before the last QC is tried in [091](091-proposing-before-the-last-qc.md) |
| 078 | [Why slow validators fell behind](078-slow-validators.md) | Its last two rows had another cause, in [103](103-staying-on-the-blocks.md) |
| 080 | [A ceiling on a turn](080-a-ceiling-on-a-turn.md) | |
| 084 | [Certificates and blocks that are shown to some and not to others](084-shown-to-some-and-not-to-others.md) | |
| 089 | [Overlapping the handover](089-overlapping-the-handover.md) | |
| 090 | [Short terms, and a length that all agree on](090-short-terms.md) | Terms are long again under load, by [113](113-long-terms-under-load.md). A leader stays, since [2700](2700-a-leader-stays.md) |
| 091 | [Proposing before the last QC, which was not kept](091-proposing-before-the-last-qc.md) | |
| 103 | [A slow node stays on its blocks](103-staying-on-the-blocks.md) | |
| 104 | [Where a round goes at full scale](104-where-a-round-goes.md) | |
| 107 | [An attack on short terms, relays and slow nodes](107-an-attack-on-short-terms.md) | One of its fixes was not enough, as [110](110-what-assumed-a-long-term.md) shows |
| 110 | [What still assumed a long term](110-what-assumed-a-long-term.md) | Waiting for slow checks is replaced by [113](113-long-terms-under-load.md) |
| 113 | [Long terms under load](113-long-terms-under-load.md) | Long terms still need a wait for checks, as [114](114-an-attack-on-backlog-reports.md) shows. A leader stays, since [2700](2700-a-leader-stays.md) |
| 114 | [An attack on backlog reports](114-an-attack-on-backlog-reports.md) | |
| 115 | [A bound in the wrong unit](115-a-bound-in-the-wrong-unit.md) | |
| 116 | [A rate limit that dropped its queue](116-a-rate-limit-that-dropped-its-queue.md) | |
| 1012 | [The read gate without chatter: a measurement and a design](1012-the-gate-without-chatter.md) | Its first two options are built in [1271](1271-an-idle-network.md) |
| 1099 | [A header goes ahead of every carried block](1099-a-header-ahead-of-every-carried-block.md) | |
| 1130 | [Epochs must close while block time is far ahead](1130-block-time-that-is-far-ahead.md) | |
| 1250 | [Only the view's budget left the pipeline empty](1250-which-cap-empties-the-pipeline.md) | Revises the budget of 293 |
| 1251 | [Declared sites, and relays in each](1251-site-relays.md) | Revises [003](003-spreading-blocks.md). Revised by [3040](3040-each-shard-once.md) |
| 1252 | [A steady beat, and a slow disk as distance](1252-a-beat-and-slow-rounds.md) | Revises 024 |
| 1253 | [How lanes should be built on the relays](1253-how-to-build-lanes.md) | Revised by [1300](1300-lanes-as-a-way-to-carry-a-payload.md). Lanes are deleted, by [2720](2720-lanes-are-deleted.md) |
| 1270 | [Why 500 validators never started](1270-why-500-never-started.md) | |
| 1271 | [An idle network rests, and its read gates doze](1271-an-idle-network.md) | |
| 1272 | [Collectors by site and stake, for one view](1272-collectors-by-site.md) | |
| 1273 | [The local steps of a round, and what still fails at 1,000 seats](1273-local-steps-and-a-thousand-seats.md) | Continued in 1360 and 1361 |
| 1290 | [A liar with a slow disk, and the attacks that failed](1290-a-liar-with-a-slow-disk.md) | Revised by 1341 |
| 1300 | [Lanes are only a way to carry a payload](1300-lanes-as-a-way-to-carry-a-payload.md) | Lanes are deleted, by [2720](2720-lanes-are-deleted.md) |
| 1301 | [Lanes win only where long links are narrow](1301-lanes-against-one-leader.md) | Lanes are deleted, by [2720](2720-lanes-are-deleted.md) |
| 1321 | [A surge lifts the view's budget](1321-a-surge-lifts-the-budget.md) | Undone, because of 1462 |
| 1340 | [What a failed view costs](1340-what-a-failed-view-costs.md) | |
| 1341 | [One mechanism for long timeouts](1341-one-rule-for-long-timeouts.md) | Revised by 1461. W21 is a known issue |
| 1360 | [A thousand real validators](1360-a-thousand-real-validators.md) | Continued in 1590 |
| 1361 | [Sums of votes by site, and a way round them](1361-sums-of-votes.md) | Revised by 1460 and 1590 |
| 1590 | [Why a silent region stopped a thousand validators](1590-why-a-silent-region-stopped-a-thousand.md) | |
| 1591 | [What still grows with the seats](1591-what-still-grows-with-the-seats.md) | Not built |
| 2020 | [Timeouts need the cosigner](2020-timeouts-need-the-cosigner.md) | |
| 2061 | [An epoch that overruns counts toward no delay](2061-a-leap-of-the-clocks.md) | |
| 2062 | [Keeping a leap of the clock out of block time (failed)](2062-a-running-node-doubts-a-leap.md) | |
| 2260 | [A read index, from the high QCs of a quorum](2260-a-read-index.md) | |
| 2301 | [Attempts at W21, K20, O145 and O8, none of which was kept](2301-attempts-at-four-stalls.md) | |
| 2522 | [A view that has lost its quorum](2522-a-view-that-has-lost-its-quorum.md) | Revised by [N721](bugs/N721-a-distant-seat-was-counted-as-lost.md) |
| 2560 | [A validator with slow syncs sits out](2560-sitting-out-for-slow-syncs.md) | Revised by [R731](bugs/R731-sitting-out-on-stale-figures.md) |
| 2700 | [A leader stays until somebody objects](2700-a-leader-stays.md) | Revised by [3020](3020-complaints-come-first.md) |
| 2701 | [An overload is no reason to object](2701-an-overload-is-no-reason-to-object.md) | Revised by [3020](3020-complaints-come-first.md) |
| 2720 | [Lanes are deleted](2720-lanes-are-deleted.md) | |
| 2900 | [The leader that stays, attacked](2900-the-leader-that-stays-attacked.md) | |
| 3020 | [Complaints come first](3020-complaints-come-first.md) | Revises 2700 and 2701. Revised by [3221](3221-hiccups-and-swamped-nodes.md) |
| 3021 | [The leader's checks, and the close's spare hop](3021-the-leaders-checks-and-the-spare-hop.md) | Computed, and not built |
| 3030 | [The new rule of voting, complaints and plans, attacked](3030-complaints-and-plans-attacked.md) | Revises 3020 and 3040 |
| 3040 | [The leader sends each shard once, and deals again when relays fail](3040-each-shard-once.md) | Revises 1251 |
| 3041 | [A vast committee confirms while its rounds do not queue](3041-confirming-among-a-thousand.md) | Revises 1590 |
| 3044 | [Forgers are checked apart](3044-forgers-are-checked-apart.md) | Revises 1262 |
| 3220 | [Why liars cost so much more among 150](3220-liars-among-150.md) | Revises 060 and 2700 |
| 3221 | [A hiccup seconds nobody, and a swamped node can object](3221-hiccups-and-swamped-nodes.md) | Revises 3020 and 3030 |

## Handover, keys and membership

| | Entry | Since then |
|---|---|---|
| 006 | [Sync first, answer a roll call, then take a seat](006-handover.md) | |
| 007 | [Stale keys: erase them, only move forward, and cross-check](007-stale-keys.md) | |
| 008 | [The signing record lives with the key](008-lost-disks.md) | |
| 009 | [Checking handover and restart, for progress as well as safety](009-handover-model.md) | |
| 029 | [Replacing a lost key](029-lost-keys.md) | Extended by [097](097-recovery-keys-rekeying-and-rules.md) |
| 051 | [A ceiling on each member's stake, and an end to a leave's wait](051-stake-ceilings.md) | |
| 095 | [Carrying the log on after a quorum is lost](095-disaster-recovery.md) | Accepted loss is gone, since [1020](1020-no-log-goes-on-without-witnesses.md) |
| 096 | [A checkpoint that only its digest can vouch for](096-the-recovery-link.md) | |
| 097 | [Recovery keys, rekeying closes, and rules that can change](097-recovery-keys-rekeying-and-rules.md) | |
| 1020 | [A log goes on only with a blocking set of witnesses](1020-no-log-goes-on-without-witnesses.md) | |
| 1021 | [Exporting a ledger to a new network](1021-exporting-a-ledger.md) | |
| 1070 | [Modelling the cosigner before building it](1070-modelling-the-cosigner.md) | |
| 1071 | [A cosigner for every validator, in place of the start's waits](1071-a-cosigner-for-every-validator.md) | It supersedes 139 and every entry on those waits |
| 1075 | [Running a cosigner, and migrating to one](1075-running-a-cosigner.md) | |
| 1085 | [Attacking the cosigner](1085-attacking-the-cosigner.md) | |
| 1086 | [The tests that the cosigner replaced, checked by a second reader](1086-the-tests-that-the-cosigner-replaced.md) | |
| 1090 | [Checking the cosigner from outside](1090-checking-the-cosigner-from-outside.md) | |
| 1402 | [A second site](1402-a-second-site.md) | |
| 1420 | [One absent newcomer need not hold up fifty](1420-spare-stake.md) | |
| 1521 | [What retired keys can always do](1521-what-retired-keys-can-always-do.md) | |
| 1780 | [Who is a witness](1780-who-is-a-witness.md) | |
| 1782 | [What `spare` must know](1782-what-spare-must-know.md) | |
| 2040 | [A second reading of what retired keys can do](2040-a-second-reading-of-what-retired-keys-can-do.md) | |
| 2120 | [Turns to stop](2120-turns-to-stop.md) | |
| 2220 | [An answer to the roll call needs the cosigner](2220-answers-need-the-cosigner.md) | Superseded by 2520 |
| 2410 | [A network's id names the network that it was exported from](2410-an-id-that-names-its-predecessor.md) | |
| 2431 | [A second attempt at N401](2431-a-second-attempt-at-n401.md) | Superseded by 2520 |
| 2520 | [No first answer on trust](2520-no-first-answer-on-trust.md) | |
| 2521 | [A masked proposal key](2521-a-masked-proposal-key.md) | |
| 2620 | [Testing the fixes for stolen homes](2620-testing-stolen-homes.md) | Measured |
| 2721 | [A migrated key that stayed whole](2721-a-migrated-key-that-stayed-whole.md) | |

## The ledger and its state

| | Entry | Since then |
|---|---|---|
| 005 | [A dense Merkle tree over one file](005-state-store.md) | |
| 010 | [Leaves of 512 bytes, hashed sixteen at a time, and flushed in slow laps](010-state-tree.md) | Revised by [028](028-deferred-writes.md) and [035](035-redo-in-memory.md) |
| 012 | [The ledger: windows, a copy-on-write registry, and what the design left open](012-ledger-rules.md) | Revised by [051](051-stake-ceilings.md) and [052](052-state-quotas.md) |
| 022 | [A state that outgrows memory](022-large-state.md) | Revised by [028](028-deferred-writes.md) (writes), [034](034-flat-memory.md) (memory) and [035](035-redo-in-memory.md) (restarts) |
| 028 | [Keep the changed words, not their pages](028-deferred-writes.md) | Revised by [092](092-what-bounded-a-cold-state.md) |
| 035 | [Redo into the cache, and read only the commits](035-redo-in-memory.md) | Superseded by [093](093-a-start-that-reads-no-page.md) |
| 044 | [A page that the file lacks may leave the cache](044-shedding-pages.md) | |
| 052 | [A quota on each member's state, and an end to the heap](052-state-quotas.md) | |
| 064 | [An executor on its own thread](064-an-executor-thread.md) | Continued in [102](102-hashing-on-several-threads.md) |
| 065 | [Reading pages ahead of execution](065-pages-ahead-of-execution.md) | Continued in [092](092-what-bounded-a-cold-state.md) |
| 092 | [What bounded a cold state](092-what-bounded-a-cold-state.md) | |
| 093 | [A start that reads no page](093-a-start-that-reads-no-page.md) | Continued in [1221](1221-a-large-state-and-its-start.md) |
| 102 | [Hashing on several threads, and what stays on the ordering thread](102-hashing-on-several-threads.md) | |
| 1110 | [The executor's serial time](1110-the-executors-serial-time.md) | Continued in [1220](1220-the-ledger-near-its-floor.md) |
| 1210 | [Protocol version 2 changes no byte of version 1](1210-protocol-version-2.md) | |
| 1220 | [The ledger near its floor](1220-the-ledger-near-its-floor.md) | |
| 1221 | [A state of 40 GB, and the start of 400 GB](1221-a-large-state-and-its-start.md) | Continued in [3061](3061-what-a-deployment-adds-and-a-quicker-start.md) |
| 1401 | [A service sees only its own](1401-a-service-sees-only-its-own.md) | H140 is fixed by [1520](1520-a-salt-in-the-state.md) |
| 1520 | [A salt in the state](1520-a-salt-in-the-state.md) | |
| 1700 | [A state is salvaged from unproved parts](1700-salvage.md) | |
| 1821 | [Protocol version 3](1821-protocol-version-3.md) | |
| 2063 | [Each client has a leaf to itself](2063-a-leaf-for-each-client.md) | |
| 2280 | [The leads about the ledger and access, and what came of each](2280-the-leads-about-the-ledger.md) | |
| 2862 | [The executor and the signatures: what is left](2862-the-executor-and-the-signatures.md) | Measured. Continued in [3060](3060-hashing-one-block-while-the-next-runs.md) |
| 3060 | [Hashing one block while the next runs](3060-hashing-one-block-while-the-next-runs.md) | |
| 3070 | [Hashing without helpers, and a test of the pipeline](3070-hashing-without-helpers-and-a-test-of-the-pipeline.md) | Measured |
| 3321 | [What a credential that only pays may still learn](3321-what-a-service-may-still-learn.md) | |

## Banking rules, and the scheme

| | Entry | Since then |
|---|---|---|
| 071 | [Currencies, deadlines and freezes, at little cost to the plain transfer](071-a-ledger-for-settlement.md) | |
| 072 | [Holds: a heap in the state, and a bounded number of expiries](072-holds.md) | |
| 1050 | [An amount means one sum, or is refused](1050-an-amount-means-one-sum.md) | |
| 1051 | [The header shows the delimiter](1051-the-header-shows-the-delimiter.md) | |
| 1052 | [A payment is returned once, with no rule in the ledger](1052-a-payment-is-returned-once.md) | Revised by [1212](1212-checked-returns.md) |
| 1054 | [Proving the governors' freeze from slots that nodes already serve](1054-proving-a-governors-freeze.md) | Superseded by 1200 |
| 1200 | [The governors' freeze comes with the balance, under the same root](1200-a-freeze-under-the-balances-root.md) | |
| 1211 | [Details wrap an operation, and are sealed once for three readers](1211-sealed-details.md) | |
| 1212 | [A payee proves a payment before it returns it](1212-checked-returns.md) | |
| 1213 | [Limits apply to ordinary payments](1213-limits-on-spending.md) | |
| 1214 | [Payers queue, anyone searches, and the ledger checks](1214-netting.md) | |
| 1400 | [Reading limits and the queue back](1400-reading-limits-back.md) | |
| 1440 | [A thief tries the banking rules, the standby and the spare stake](1440-a-thief-tries-the-banking-rules.md) | It revises 1214, 1402 and 1420 |
| 1512 | [Each leg of a deal names the others](1512-a-leg-names-the-others.md) | It revises 1214 and 1440 |
| 1820 | [Senders take turns in the resolver](1820-senders-take-turns-in-the-resolver.md) | |
| 2060 | [Each queued payment is in one line, and lines are served by round robin](2060-one-line-for-each-payment.md) | |
| 2540 | [A time limit is a moment, and dates follow the business day](2540-a-time-limit-is-a-moment.md) | A cut-off has a time zone, since [3140](3140-a-cut-off-in-a-time-zone.md) |
| 2541 | [The room for holds is shared among payees](2541-sharing-holds-among-payees.md) | |
| 2542 | [A removed bank is not paid](2542-a-removed-bank-is-not-paid.md) | |
| 3120 | [The follower keeps nothing but its tables](3120-the-follower.md) | Measured |
| 3121 | [Treasury's orders are ordinary orders, and a pacs.009 may queue](3121-treasury-through-the-gateway.md) | |
| 3140 | [A cut-off carries its zone's rule](3140-a-cut-off-in-a-time-zone.md) | |
| 3141 | [The ledger enforces the scheme's rules, and the directory shows them](3141-the-schemes-rules.md) | Measured |
| 3142 | [A gateway proves a day's closing balances, and keeps the cuts](3142-closing-balances.md) | |
| 3150 | [Testing the scheme and the follower](3150-testing-the-scheme.md) | |

## The log, the archive and catching up

| | Entry | Since then |
|---|---|---|
| 011 | [Copy by difference, and keep no record of progress](011-copy.md) | Revised by [036](036-ending-a-copy.md) and [050](050-late-and-large-answers.md). Since [068](068-a-sync-that-keeps-its-work.md), progress is recorded |
| 013 | [One log, of segments that stand alone](013-the-log.md) | |
| 014 | [The archive holds our own files, and we keep their hashes](014-archive.md) | Revised by [056](056-the-archive-can-lose-things.md), and extended by [069](069-history-by-range.md) |
| 036 | [A copy ends as a start does](036-ending-a-copy.md) | |
| 050 | [Answers that come late, or do not fit](050-late-and-large-answers.md) | Unverified answers are superseded by [068](068-a-sync-that-keeps-its-work.md) |
| 056 | [The archive can lose things, and a page has a price](056-the-archive-can-lose-things.md) | |
| 068 | [A state sync that keeps its work](068-a-sync-that-keeps-its-work.md) | |
| 069 | [History by range](069-history-by-range.md) | |
| 094 | [Four faults around the archives, and two tests that had gone slack](094-archives-and-slack-tests.md) | |
| 1010 | [Serve a newcomer faster, and never slow the log for it](1010-serve-a-newcomer-faster.md) | Revised by [2561](2561-serving-to-finish.md) |
| 1030 | [After a failed sync, a start writes again what it cannot show to be durable](1030-a-sync-that-failed.md) | |
| 1031 | [Rot mends itself, from parity beside each file](1031-rot-mends-itself.md) | |
| 1032 | [A number for each stored format](1032-a-number-for-each-format.md) | |
| 1701 | [Hashes that span a segment are kept apart from it](1701-bridges.md) | |
| 1781 | [One check of the history, for `backup` and `verify`](1781-one-check-of-the-history.md) | |
| 1880 | [An archive's objects say whose it is](1880-whose-archive.md) | |
| 2080 | [The scrub's thread protects the open segment, and keeps each record's seams](2080-seams-and-open-parity.md) | |
| 2200 | [Leads on rot, and storms at two validators](2200-leads-on-rot.md) | |
| 2420 | [Leads on archives and on rot](2420-leads-on-archives.md) | |
| 2561 | [Serve laggards to finish, on an advance](2561-serving-to-finish.md) | Revised by [3042](3042-who-is-at-the-front.md) |
| 2562 | [A search for counts of heads, silent minorities and shared rates](2562-heads-minorities-and-shared-rates.md) | |
| 2572 | [Two more ways back from rot, and where that ends](2572-two-more-ways-back-from-rot.md) | |
| 2625 | [Testing laggards and sitting out](2625-testing-laggards-and-sitting-out.md) | |
| 2860 | [An archive that keeps up](2860-an-archive-that-keeps-up.md) | Continued in [3061](3061-what-a-deployment-adds-and-a-quicker-start.md) |
| 3042 | [The laggard at the front is the one that lacks least](3042-who-is-at-the-front.md) | |
| 3043 | [A slow node takes certified blocks at once](3043-a-slow-node-skips-at-once.md) | Revises 103 |
| 3050 | [Why a replay was slower than the live log](3050-a-replay-slower-than-the-log.md) | |
| 3240 | [Where a newcomer's time goes on a busy log](3240-a-newcomer-on-a-busy-log.md) | |
| 3375 | [Testing packed chunks, and a leader's first second](3375-testing-packed-chunks-and-early-earning.md) | K1151 |
| 3420 | [History counts only if it leads to the head](3420-history-counts-only-if-it-leads-to-the-head.md) | |

## Statements and feeds

| | Entry | Since then |
|---|---|---|
| 021 | [Statements, audits, and trying the documents](021-statements-and-audits.md) | Revised by [073](073-proving-a-statement.md). Its index is replaced by [2740](2740-the-index-is-made-of-runs.md) |
| 073 | [Proving a statement complete, and paying once for a key](073-proving-a-statement.md) | |
| 1062 | [Statements on a new node](1062-statements-on-a-new-node.md) | |
| 1421 | [Reading history faster, and why statements still miss their target](1421-reading-history.md) | |
| 1581 | [A reader expands only what it needs of a block, and reads ahead](1581-history-read-ahead.md) | It adds to 1421. Continued in [2741](2741-reading-follows-its-answer.md) |
| 2740 | [The index of statements is made of runs, and executes nothing](2740-the-index-is-made-of-runs.md) | It replaces the store of 021, and 181, 370, 416, 465, 517, 640 to 644 and 832 |
| 2741 | [A statement's memory follows its answer, entries share one proof, and a feed waits at the node](2741-reading-follows-its-answer.md) | |
| 2910 | [A test of the new index and the parallel archive](2910-a-test-of-the-index-and-the-archive.md) | It adds to 2740 and 2860 |

## Clients, the SDKs and overload

| | Entry | Since then |
|---|---|---|
| 016 | [Resend when overtaken, not when late](016-client-failover.md) | Revised by [027](027-silence-and-overload.md) and [045](045-turning-back.md), and then superseded by [061](061-one-queue-in-the-sdk.md) |
| 027 | [Silence, and overload](027-silence-and-overload.md) | Admission is revised by [039](039-overload-by-age.md), and failover is superseded by [061](061-one-queue-in-the-sdk.md) |
| 039 | [Who bears an overload, and what turning it away costs](039-overload-by-age.md) | Ages at the leader are superseded by [049](049-shares-by-member.md), and at the node by [062](062-fair-queues-at-the-node.md) |
| 041 | [A cheaper storm, and smoother full blocks](041-a-cheaper-storm.md) | Runs by sender at the leader are removed by [066](066-batches-at-the-leader.md) |
| 045 | [A stream that has shrunk turns its backlog back](045-turning-back.md) | Superseded by [061](061-one-queue-in-the-sdk.md) |
| 046 | [Where the rest of an overload's rate goes](046-what-an-overload-keeps.md) | Continued in [047](047-rationing-a-storm.md), and superseded with it |
| 047 | [Rationing a storm](047-rationing-a-storm.md) | Superseded by [061](061-one-queue-in-the-sdk.md) and [062](062-fair-queues-at-the-node.md) |
| 049 | [Shared resources are divided by member, in bytes](049-shares-by-member.md) | |
| 054 | [Dividing the shell's resources](054-dividing-the-shells-resources.md) | |
| 055 | [No report of success or of final failure on one node's word](055-no-report-on-one-nodes-word.md) | |
| 060 | [Credit in place of refusals](060-credit.md) | The first window is revised by [087](087-overload-in-the-sdk.md) |
| 061 | [One queue in the SDK](061-one-queue-in-the-sdk.md) | |
| 062 | [Fair queues at the node](062-fair-queues-at-the-node.md) | The API's threads rest again, since [086](086-resting-the-api-threads.md) |
| 076 | [The Java SDK, and a description of the JSON API](076-the-java-sdk.md) | Its own transport is replaced by [2840](2840-java-on-the-rust-client.md) |
| 081 | [No failover into an overload](081-no-failover-into-an-overload.md) | Corrected by [086](086-resting-the-api-threads.md), and revised by [087](087-overload-in-the-sdk.md) |
| 086 | [Resting the API's threads, again](086-resting-the-api-threads.md) | A want of processors lengthens the rest, by [113](113-long-terms-under-load.md) |
| 087 | [What an overload does to a client](087-overload-in-the-sdk.md) | |
| 1040 | [A renewal fences off every program that uses the trust file](1040-a-renewal-fences-off-every-program.md) | |
| 1041 | [A line that may be a label is read as one, or the file is refused](1041-a-label-is-read-or-refused.md) | |
| 1201 | [Clients follow the committee](1201-clients-follow-the-committee.md) | Its rule of who vouches is replaced by 1285 |
| 1242 | [Bundling is an explicit call, with the caller's store](1242-bundling.md) | |
| 1243 | [The SDK's time goes to cold memory, and small changes do not show](1243-where-the-sdks-time-goes.md) | |
| 1260 | [A stream and a budget for each class of traffic](1260-streams-and-budgets.md) | Supersedes 615, 860 and 864 |
| 1261 | [A page is not asked for again while it is still arriving](1261-an-answer-that-is-still-arriving.md) | |
| 1262 | [A budget for fetches while processors are short, and what is left of K20 and O8](1262-a-budget-for-fetches.md) | Supersedes the queues of 199 and 616 |
| 1263 | [What a message costs the peers' thread: no gain found](1263-the-cost-of-a-message.md) | |
| 1285 | [The committee stands in only for endpoints that a client saw depart](1285-the-committee-stands-in.md) | It adds to the rule of [360](360-enough-endpoints-must-vouch.md). Revised by [2550](2550-a-quorum-vouches.md) |
| 1286 | [A second look at credentials, the freeze's proof and the bundlers](1286-a-second-look-at-the-clients.md) | |
| 1410 | [Python and Java put a batch through the retry loop of a lone call](1410-batches-in-python-and-java.md) | Replaced by [2820](2820-python-on-the-rust-client.md) and [2840](2840-java-on-the-rust-client.md) |
| 1411 | [Python and Java open every key, and seal with libraries](1411-keys-and-bank-features-in-python-and-java.md) | Replaced by [2820](2820-python-on-the-rust-client.md) and [2840](2840-java-on-the-rust-client.md) |
| 1580 | [The floor under the SDK, and wake-ups that saved little](1580-the-sdks-floor.md) | It adds to 1243 |
| 1761 | [The exit status follows from what was sent](1761-the-exit-status-follows-from-what-was-sent.md) | |
| 2100 | [An endpoint says whose it is, and two thirds of the committee stand in](2100-who-may-vouch.md) | Revised by [2550](2550-a-quorum-vouches.md) |
| 2401 | [The leads about the clients, and what came of each](2401-the-leads-about-the-clients.md) | |
| 2550 | [One of a client's endpoints and a quorum may vouch for it](2550-a-quorum-vouches.md) | It revises 360, 1285 and 2100 |
| 2551 | [No read waits for a minority](2551-no-read-waits-for-a-minority.md) | |
| 2590 | [One client core: the first step, and the plan for the binding](2590-one-client-core.md) | Its plan is built in [2820](2820-python-on-the-rust-client.md) and [2840](2840-java-on-the-rust-client.md) |
| 2605 | [Vouching, tested on real processes](2605-vouching-on-real-processes.md) | |
| 2760 | [A bulk call in the Rust SDK](2760-a-bulk-call-in-the-sdk.md) | Measured |
| 2761 | [Admission in batches](2761-admission-in-batches.md) | Continued in [3082](3082-an-entry-node-waits-for-memory.md) |
| 2820 | [Python on the Rust client](2820-python-on-the-rust-client.md) | Measured |
| 2821 | [The Python tests that went with its own transport](2821-the-python-tests-that-went.md) | |
| 2840 | [Java on the Rust client](2840-java-on-the-rust-client.md) | Measured |
| 2841 | [The Java tests that went with its own transport](2841-the-java-tests-that-went.md) | |
| 2915 | [Testing the SDKs on the Rust client](2915-testing-the-sdks-on-the-rust-client.md) | |
| 2920 | [Testing batched admission, the bulk call and vouching](2920-testing-batches-and-vouching.md) | Measured |
| 3080 | [Gathering is clocked by the work that waits](3080-gathering-by-the-work-that-waits.md) | It replaces the rules of 1231 and 1570 |
| 3081 | [Clients and their sites](3081-clients-and-their-sites.md) | It adds to 1561, and 3090 narrows its rule for stragglers |
| 3082 | [An entry node waited for memory](3082-an-entry-node-waits-for-memory.md) | Measured |
| 3090 | [A test of the front](3090-a-test-of-the-front.md) | Simulated |
| 3180 | [Node.js on the Rust client](3180-node-js-on-the-rust-client.md) | Measured |

## Paying once: idempotency keys

| | Entry | Since then |
|---|---|---|
| 1053 | [A payroll goes through the outbox](1053-a-payroll-through-the-outbox.md) | |
| 1380 | [A gateway signs under the store's lock](1380-one-key-one-request.md) | **Superseded** by [2500](2500-the-ledger-keeps-the-gateways-keys.md) and [2780](2780-gateways-share-no-lock.md): gateways now share no lock |
| 1430 | [A gateway learns from the ledger what its store forgot](1430-a-store-that-goes-back.md) | A fence replaces its voids since 1500 |
| 1471 | [A starting gateway does not fence off what it may have forgotten](1471-no-fence-at-a-start.md) | **Superseded** by [1500](1500-a-fence.md) |
| 1500 | [One request fences off all that a gateway may have forgotten](1500-a-fence.md) | |
| 1720 | [Tags in the gateway's requests](1720-tags-in-the-gateways-requests.md) | **Superseded** by [2500](2500-the-ledger-keeps-the-gateways-keys.md) |
| 1721 | [Two gateways that share no store](1721-two-gateways-that-share-no-store.md) | |
| 1760 | [An outbox reads its keys from the log](1760-an-outbox-reads-its-keys-from-the-log.md) | Superseded by [2510](2510-import-old-keys-once.md) |
| 1900 | [Only a nonce is a tag, and an old folder skips its past](1900-only-a-nonce-is-a-tag.md) | |
| 2000 | [The ledger keeps idempotency keys](2000-the-ledger-keeps-keys.md) | Continued in [2500](2500-the-ledger-keeps-the-gateways-keys.md), [2581](2581-keys-that-stall-nobody.md) and [2781](2781-key-books.md) |
| 2001 | [What the ledger did not know of a key](2001-what-the-ledger-did-not-know-of-a-key.md) | Superseded by [2510](2510-import-old-keys-once.md) |
| 2240 | [Keys across an export, and across a gap](2240-keys-across-an-export-and-a-gap.md) | |
| 2400 | [Which like payments an outbox doubts](2400-which-like-payments-are-doubted.md) | Superseded by [2510](2510-import-old-keys-once.md) |
| 2500 | [The ledger keeps the gateway's keys](2500-the-ledger-keeps-the-gateways-keys.md) | Its lock is removed by [2780](2780-gateways-share-no-lock.md). [2781](2781-key-books.md) lets a bank keep its keys itself |
| 2501 | [Importing a gateway's old keys](2501-importing-a-gateways-old-keys.md) | |
| 2510 | [Import old keys once, and search the log no more](2510-import-old-keys-once.md) | |
| 2581 | [Idempotency keys that stall nobody](2581-keys-that-stall-nobody.md) | Measured |
| 2600 | [Testing the gateway's keys and waivers](2600-testing-the-gateways-keys.md) | |
| 2615 | [Testing the outboxes' import](2615-testing-the-outboxes-import.md) | |
| 2780 | [Gateways share no lock](2780-gateways-share-no-lock.md) | |
| 2781 | [Key books](2781-key-books.md) | |
| 2905 | [Trying to make a key pay twice](2905-trying-to-make-a-key-pay-twice.md) | |
| 3430 | [An order is signed only once its connection has been asked](3430-asking-the-connection.md) | |
| 3431 | [A probe names its store](3431-a-probe-names-its-store.md) | |
| 3450 | [Under a key, exit status 1 takes proof](3450-a-no-takes-proof.md) | |
| 3451 | [Payments that no outbox has](3451-payments-that-no-outbox-has.md) | |

## The gateway, and ISO 20022

| | Entry | Since then |
|---|---|---|
| 1381 | [Where a gateway's time goes, and why it copies its events](1381-the-gateways-speed.md) | |
| 1390 | [An ISO 20022 message is a tree of texts, checked by a library's types](1390-a-library-for-iso-20022.md) | |
| 1391 | [ISO 20022 keeps no state of its own](1391-iso-20022-without-a-store.md) | Rejections are stored since 1431 |
| 1392 | [The treasurer's page counts when it is asked](1392-the-treasurers-page.md) | |
| 1431 | [A day between banks, checked from outside](1431-a-day-between-banks.md) | |
| 1470 | [A payment is judged by the BICs of its time](1470-a-payment-keeps-its-bics.md) | It revises 1391. The ledger keeps the history since 1510 |
| 1510 | [A listing proves its former BICs](1510-a-listing-proves-its-former-bics.md) | It revises 1470 |
| 1511 | [A UETR is unique only within its payer's bank](1511-a-uetr-is-its-banks.md) | It revises 1391 and 1431 |
| 1740 | [An ISO 20022 rejection ends the payment's key, in the log](1740-a-rejection-ends-its-key.md) | |
| 1800 | [A folder store proves that it has all its commits](1800-a-folder-store-proves-itself.md) | |
| 1801 | [A cursor is a place in the log](1801-a-cursor-is-a-place.md) | |
| 1930 | [A caller without the paying account ends no UETR](1930-a-caller-without-the-account-ends-no-uetr.md) | |
| 1950 | [Where the gateway's added time went](1950-where-the-gateways-time-went.md) | |
| 1951 | [Payments are the bank's, and a caller only reaches some](1951-payments-are-the-banks.md) | |
| 2261 | [The gateway's leads, and what came of each](2261-the-gateways-leads.md) | |
| 2440 | [A gateway passes waived history only on its operator's word](2440-a-gateway-after-a-waiver.md) | Replaced by [2570](2570-a-proved-waiver.md) |
| 2441 | [Five leads on the gateway and the command](2441-leads-on-the-gateway.md) | |
| 2530 | [A verdict for every element of ISO 20022](2530-a-verdict-for-every-element.md) | |
| 2531 | [What an ISO 20022 message is about, and what the other bank is told](2531-references-and-statuses.md) | |
| 2570 | [A gateway passes a waiver on proof](2570-a-proved-waiver.md) | |
| 2610 | [Trying to move money with a message that says not to](2610-messages-that-say-not-to.md) | |
| 2800 | [What a shared key agreement and shorter details would show](2800-what-shorter-seals-show.md) | Measured. Its compression is superseded by [K5023](bugs/K5023-the-length-of-long-details-showed-what-they-say.md) |
| 2801 | [A gateway that stays bounded](2801-a-gateway-that-stays-bounded.md) | |
| 2802 | [Events from memory, and fewer round trips](2802-events-from-memory.md) | Measured again in 3100 |
| 2925 | [Testing the gateway's reading side](2925-testing-the-gateways-reading-side.md) | |
| 3100 | [What a gateway spends on a payment](3100-what-a-gateway-spends.md) | Measured |
| 3101 | [Events in runs, and references in a buffer tree](3101-events-in-runs.md) | |
| 3102 | [The gateway's remainders](3102-the-gateways-remainders.md) | It settles the gateway's rows of 2863, but for the lab's checker and slow reads around a waiver |
| 3110 | [Testing the gateway's speed work and the treasury's routes](3110-testing-the-gateway-and-the-treasury.md) | G1051 to G1055 |
| 3160 | [A gateway that ordinary events do not stop](3160-a-gateway-as-a-service.md) | Measured |
| 3280 | [Checking the gateway's promises, and its last remainders](3280-checking-the-gateways-promises.md) | G1101 to G1104. It settles the gateway's and the scheme's rows of 2863 and 3003 |
| 3440 | [One way in to the ISO 20022 desk](3440-one-way-in-to-the-iso-20022-desk.md) | |
| 3441 | [One function resolves an ISO 20022 reference](3441-one-function-resolves-a-reference.md) | |
| 3442 | [Payments with no UETR across networks](3442-payments-with-no-uetr-across-networks.md) | |

## Signatures, memory and operations

| | Entry | Since then |
|---|---|---|
| 004 | [Signatures, hashes and transport](004-signatures-and-transport.md) | The choice of verifiers is superseded by [057](057-which-verifier-decides.md) |
| 031 | [The batch verifier, on blocks like the real ones](031-batch-verifier.md) | **Superseded** by [057](057-which-verifier-decides.md) |
| 034 | [Flat memory](034-flat-memory.md) | The allocator is superseded by [043](043-the-allocator.md) |
| 040 | [The creep](040-the-creep.md) | The trim is superseded by [043](043-the-allocator.md) |
| 043 | [The allocator](043-the-allocator.md) | 3082 gives it four arenas |
| 053 | [Counting the stake that votes](053-counting-the-stake-that-votes.md) | |
| 057 | [Which verifier decides](057-which-verifier-decides.md) | |
| 098 | [Reloading, rejections, and fewer steps](098-reloading-and-rejections.md) | |
| 099 | [Keys in hardware modules and encrypted files](099-keys-in-modules.md) | |
| 100 | [Two wire versions at once](100-two-wire-versions.md) | |
| 101 | [A release that was run, and a port that can be scraped](101-a-release-that-was-run.md) | |
| 1060 | [What an archive takes from the environment](1060-what-an-archive-takes-from-the-environment.md) | |
| 1061 | [Access ends with a removal](1061-access-ends-with-a-removal.md) | |
| 1095 | [Wrong sums and leaks of the same kinds, sought by a second reader](1095-the-same-kinds-once-more.md) | It ends an exception each of 1050 and 1060 |
| 1570 | [Without IFMA, half of a transfer is its signature](1570-half-of-a-transfer-is-its-signature.md) | It brings back the cache of 1232 |
| 1802 | [Each credential in a config has a member, and the ledger can end it](1802-a-config-line-has-a-member.md) | |
| 2320 | [Two leads of the operator's tools](2320-leads-of-the-operators-tools.md) | |
| 2762 | [One arena stays](2762-one-arena-stays.md) | **Superseded** by [3082](3082-an-entry-node-waits-for-memory.md), which has four arenas |
| 3161 | [A bank from one file](3161-a-bank-from-one-file.md) | |
| 3170 | [Testing a bank's deployment, and its gateway as a service](3170-testing-a-banks-deployment.md) | Measured |
| 3410 | [What changed after 0.4.0 goes in protocol version 5](3410-protocol-version-5.md) | |
| 3411 | [One set of rights for each credential](3411-one-set-of-rights-for-each-credential.md) | |

## Testing

| | Entry | Since then |
|---|---|---|
| 017 | [The lab: one path for one machine and many, and a checker that cannot borrow from the ledger](017-the-lab.md) | |
| 018 | [The simulator: cheap signatures, a witness, and planted bugs](018-simulator.md) | The build of toy signatures is superseded by [058](058-the-checks.md) |
| 019 | [Reading the code as an attacker, and nineteen lies](019-attacks.md) | |
| 020 | [The audit: ask single nodes, and doubt the tests that were changed](020-the-audit.md) | |
| 042 | [A second reading, and how often liars lead in a row](042-second-reading.md) | |
| 058 | [The checks, and toy signatures](058-the-checks.md) | |
| 059 | [A simulator that sees load](059-a-simulator-that-sees-load.md) | |
| 063 | [An adversary that searches](063-an-adversary-that-searches.md) | |
| 082 | [Each fault that the attacks found, and its test](082-each-fault-and-its-test.md) | |
| 083 | [Planted bugs that can be run every day](083-planted-bugs-every-day.md) | |
| 085 | [The simulator's own memory, its last bounds, and its distance from the lab](085-what-the-simulator-still-lacked.md) | |
| 105 | [Attacking recovery keys, rekeying, motions and onboarding](105-attacking-keys-rules-and-onboarding.md) | |
| 106 | [Attacking disaster recovery](106-attacking-disaster-recovery.md) | |
| 111 | [Attacking the state file's start, the archives and backups](111-attacking-the-state-file-and-backups.md) | |
| 112 | [Checking the tests that changed, and the tests of flow control](112-checking-the-changed-tests.md) | |
| 1001 | [A known bug names its failure](1001-a-known-bug-names-its-failure.md) | |
| 1080 | [Cosigners in the lab and in the outside checker](1080-cosigners-in-the-lab.md) | |
| 1100 | [The upgrade, parity and the export, tried by someone who did not write them](1100-a-second-reader-on-the-upgrade.md) | |
| 1101 | [The tests that went with accepted loss, the throttle and U24, checked by a second reader](1101-the-tests-that-went-with-three-mechanisms.md) | |
| 1120 | [A third reading of changed tests](1120-a-third-reading-of-changed-tests.md) | By reading only |
| 1240 | [The lab slows syncs from outside, and an unfinished run leaves a file](1240-slow-disks-and-unfinished-runs.md) | |
| 1241 | [The lab at thirty million transfers](1241-the-lab-at-thirty-million-transfers.md) | |
| 1280 | [Checking protocol version 2 from outside](1280-checking-protocol-2-from-outside.md) | |
| 1291 | [A second reading of the tests that were changed](1291-the-changed-tests.md) | |
| 1450 | [Checking the promises after the new pacemaker](1450-checking-the-promises-after-the-new-pacemaker.md) | |
| 1540 | [One checker from outside, for every promise](1540-one-checker-from-outside.md) | It replaces the audit of 020 |
| 1610 | [What a first reader tripped over](1610-what-a-first-reader-tripped-over.md) | |
| 1630 | [Checking the promises on the final code](1630-checking-the-promises-on-the-final-code.md) | |
| 1803 | [What testers tried on 02233261 and on the first fixes, and their leads](1803-what-testers-tried.md) | |
| 2300 | [The tests that were loosened, and the promises that were weakened](2300-loosened-tests-and-weakened-promises.md) | |
| 2430 | [The last leads about the rules and their tests](2430-leads-about-the-rules.md) | |
| 2571 | [Six promises that seemed to have been weakened](2571-six-promises.md) | |
| 2582 | [The checks run side by side](2582-checks-side-by-side.md) | |
| 2640 | [A second reading of the lab and its checker](2640-a-second-reading-of-the-lab.md) | |
| 2863 | [Remainders that have no marked test](2863-remainders-with-no-marked-test.md) | Those of the index and the signer are now S1001 to S1003. Settled in [3280](3280-checking-the-gateways-promises.md) and [3320](3320-the-remainders-settled.md) |
| 3003 | [More remainders that have no marked test](3003-remainders-with-no-marked-test.md) | Settled in [3280](3280-checking-the-gateways-promises.md) and [3320](3320-the-remainders-settled.md) |
| 3200 | [A thousand validators, deployed](3200-a-thousand-deployed.md) | Failed |
| 3201 | [A newcomer's first block, and what is left of the close](3201-a-newcomers-first-block.md) | |
| 3370 | [Testing a newcomer's first term, and the remainders' fixes](3370-testing-a-newcomers-first-term.md) | |
| 3380 | [A second reading of the last fixes and the changed tests](3380-a-second-reading-before-the-release.md) | Four checks are weaker |
| 3203 | [The promises, checked after the last fix](3203-the-last-check.md) | |
| 3320 | [What became of the remainders](3320-the-remainders-settled.md) | |
| 3202 | [The final design on many machines](3202-the-final-design-on-many-machines.md) | Measured |
| 3210 | [One machine, beside release 0.3.0](3210-one-machine-beside-the-last-release.md) | Measured |
| 3260 | [Checking the promises of protocol version 4 from outside](3260-checking-the-promises-of-version-4.md) | Measured |
| 3281 | [An hour of a deployed network, through gateways](3281-an-hour-through-gateways.md) | Measured |
| 3300 | [Upgrading whole banks with the real programs, and building the release](3300-upgrading-whole-banks.md) | Measured. U1101 |
| 3400 | [The checks run in stages](3400-checks-in-stages.md) | |
| 3401 | [Testing the scheme, the follower and a bank's deployment](3401-testing-the-scheme-and-the-deployment.md) | Most of its finds are open |
| 3402 | [What the first fixes after 0.4.0 cost, and what they may have broken](3402-what-the-fixes-cost-and-what-they-may-have-broken.md) | Its leads are untried |

## Where the replaced designs are

The history keeps the code of each design that lost. For the entries up to 104, the commit made the change that the entry describes, so its parent has the design that lost.
For the later ones, the commit itself has it. Other trials are named, with their commits, in their own entries.

| Entry | Commit | The design that lost |
|---|---|---|
| 049 | 3ed4bcf, b1db9f5 | Serving peers, and the leader's queue, without shares by member |
| 057 | 8c118bd | Our own batch equation |
| 060, 061, 062 | 393fb45 | Refusals, admission by age, the rations, and the SDK's line for each validator |
| 064 | ed811bd | Execution on the ordering thread |
| 066 | 60485d1 | A leader that queued single requests |
| 067 | e990456 | Blocks that held requests as they were signed |
| 068 | 12c0b6f | A state sync that began again after a pause |
| 069 | c8dc934 | Every member holding the whole log |
| 074 | 2ddb5c3 | A replica that was implemented in 24 files |
| 075 | 9974333 | Votes that went only to the leader |
| 078 | e11b288 | Verifying each QC as it came |
| 080 | 1ffc0ef | A turn without a ceiling |
| 089 | 085ace2 | Idle links during a handover |
| 090 | da46abc | Terms of a second |
| 092 | c85a19c | Changed words in sorted vectors |
| 093 | 1511c5e | A start that read every changed page |
| 102 | e9d8345 | Hashing on the executor's thread alone |
| 103 | 2fcea91 | Replaying for any missing block |
| 104 | f379427 | Five ninths of the relays near the leader |
| 3321 | 998c603d | Numbers of holds that cannot be guessed |
| 1220 | b1d705b7 | A radix sort of a block's writes |
| 1301 | 1fc2cf0e | Three relays for a batch |
| 1561 | 7190c391 | A leader that yields when requests queue only at it |
| 2720 | 3335fcb7 | Lanes. This is the last commit that has them |
| 2722 | afa80a53 | Blocks of 6 MiB |
| 2862 | 174b1580 | Hashing the log's tree beside the feeds, and sharing proofs among threads |
| 2930 | f13bdb03 | The trace of requests by stage, with `bench/probe.py` and the trial of shorter gathering |
| 3020 | e4c9758d | Telling every seat's speed in a roll call |
| 3070 | f8638da6 | Hashing a block with no helper while processors are contended |
| 3081 | 923b3992 | Shorter waits before a request is checked and forwarded |
| 3220, 3221 | eccb573d | Other forwarding windows, and other delays before a complaint |
| 3240 | d923e3d8 | Running a ready block before a read, which was never timed |

## Older results

- [Performance](performance-history.md), with every run that the performance page once listed.
- [Sizing](sizing-history.md), with the earlier runs of large states and of the soak.
- [Assurance](assurance-history.md), with the audits' seeds, the real power losses, and the test of each lesser promise.
- [The promises](promises-history.md), with the outside runs up to the first release, and the bugs that were found against each.
