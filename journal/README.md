# The journal

How Epochal came to be as it is. Each entry gives a problem, the options with their numbers, the choice, and the wrong guesses.
[The documents](../docs/README.md) say what is true now. An entry is not rewritten when a later one overturns it, so look at the
last column first.

Entries before 074 may use the project's earlier words: *liar* for a Byzantine validator, *copy* for state sync, *stripe* for a shard,
*seal* for a commit proof, *statement* for a ledger head, *Trust* for the light client, *round* for a QC's latency, and *wait* for
a transfer's. The files and types that they name may have moved.

## The goal, and the shape of the code

| | Entry | Since then |
|---|---|---|
| 001 | [The main job, and the number that matters](001-main-job.md) | |
| 023 | [Where the protocol as built departs from the first design](023-departures.md) | |
| 015 | [The shell: threads, links and the allocator](015-the-shell.md) | The allocator is superseded by [043](043-the-allocator.md) |
| 074 | [Parts that own their state](074-parts-that-own-their-state.md) | When to replay is now decided in `mode.rs` |
| 064 | [An executor on its own thread](064-an-executor-thread.md) | Continued in [102](102-hashing-on-several-threads.md) |
| 102 | [Hashing on several threads, and what stays on the ordering thread](102-hashing-on-several-threads.md) | |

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
| 075 | [A collector of votes in every site, and noticing a frozen leader](075-collectors.md) | Terms are shortened by [090](090-short-terms.md). Proposing before the last QC is tried in [091](091-proposing-before-the-last-qc.md) |
| 104 | [Where a round goes at full scale](104-where-a-round-goes.md) | |
| 080 | [A ceiling on a turn](080-a-ceiling-on-a-turn.md) | |
| 084 | [Certificates and blocks that are shown to some and not to others](084-shown-to-some-and-not-to-others.md) | |
| 089 | [Overlapping the handover](089-overlapping-the-handover.md) | |
| 090 | [Short terms, and a length that all agree on](090-short-terms.md) | Terms are long again under load, by [113](113-long-terms-under-load.md) |
| 091 | [Proposing before the last QC, which was not kept](091-proposing-before-the-last-qc.md) | |
| 078 | [Why slow validators fell behind](078-slow-validators.md) | Its last two rows had another cause, in [103](103-staying-on-the-blocks.md) |
| 103 | [A slow node stays on its blocks](103-staying-on-the-blocks.md) | |
| 107 | [An attack on short terms, relays and slow nodes](107-an-attack-on-short-terms.md) | One of its fixes was not enough, as [110](110-what-assumed-a-long-term.md) shows |
| 110 | [What still assumed a long term](110-what-assumed-a-long-term.md) | Waiting for slow checks is replaced by [113](113-long-terms-under-load.md) |
| 113 | [Long terms under load](113-long-terms-under-load.md) | Long terms still need a wait for checks, as [114](114-an-attack-on-backlog-reports.md) shows |
| 114 | [An attack on backlog reports](114-an-attack-on-backlog-reports.md) | |
| 115 | [A bound in the wrong unit](115-a-bound-in-the-wrong-unit.md) | |
| 116 | [A rate limit that dropped its queue](116-a-rate-limit-that-dropped-its-queue.md) | |

## Handover, keys and membership

| | Entry | Since then |
|---|---|---|
| 006 | [Sync first, answer a roll call, then take a seat](006-handover.md) | |
| 007 | [Stale keys: erase them, only move forward, and cross-check](007-stale-keys.md) | |
| 008 | [The signing record lives with the key](008-lost-disks.md) | |
| 009 | [Checking handover and restart, for progress as well as safety](009-handover-model.md) | |
| 029 | [Replacing a lost key](029-lost-keys.md) | Extended by [097](097-recovery-keys-rekeying-and-rules.md) |
| 051 | [A ceiling on each member's stake, and an end to a leave's wait](051-stake-ceilings.md) | |
| 097 | [Recovery keys, rekeying closes, and rules that can change](097-recovery-keys-rekeying-and-rules.md) | |
| 095 | [Carrying the log on after a quorum is lost](095-disaster-recovery.md) | |
| 096 | [A checkpoint that only its digest can vouch for](096-the-recovery-link.md) | |

## The ledger and its state

| | Entry | Since then |
|---|---|---|
| 012 | [The ledger: windows, a copy-on-write registry, and what the design left open](012-ledger-rules.md) | Revised by [051](051-stake-ceilings.md) and [052](052-state-quotas.md) |
| 005 | [A dense Merkle tree over one file](005-state-store.md) | |
| 010 | [Leaves of 512 bytes, hashed sixteen at a time, and flushed in slow laps](010-state-tree.md) | Revised by [028](028-deferred-writes.md) and [035](035-redo-in-memory.md) |
| 022 | [A state that outgrows memory](022-large-state.md) | Revised by [028](028-deferred-writes.md) (writes), [034](034-flat-memory.md) (memory) and [035](035-redo-in-memory.md) (restarts) |
| 028 | [Keep the changed words, not their pages](028-deferred-writes.md) | Revised by [092](092-what-bounded-a-cold-state.md) |
| 035 | [Redo into the cache, and read only the commits](035-redo-in-memory.md) | Superseded by [093](093-a-start-that-reads-no-page.md) |
| 044 | [A page that the file lacks may leave the cache](044-shedding-pages.md) | |
| 065 | [Reading pages ahead of execution](065-pages-ahead-of-execution.md) | Continued in [092](092-what-bounded-a-cold-state.md) |
| 092 | [What bounded a cold state](092-what-bounded-a-cold-state.md) | |
| 093 | [A start that reads no page](093-a-start-that-reads-no-page.md) | |
| 052 | [A quota on each member's state, and an end to the heap](052-state-quotas.md) | |
| 021 | [Statements, audits, and trying the documents](021-statements-and-audits.md) | Revised by [073](073-proving-a-statement.md) |
| 071 | [Currencies, deadlines and freezes, at little cost to the plain transfer](071-a-ledger-for-settlement.md) | |
| 072 | [Holds: a heap in the state, and a bounded number of expiries](072-holds.md) | |
| 073 | [Proving a statement complete, and paying once for a key](073-proving-a-statement.md) | |

## The log, the archive and catching up

| | Entry | Since then |
|---|---|---|
| 013 | [One log, of segments that stand alone](013-the-log.md) | |
| 014 | [The archive holds our own files, and we keep their hashes](014-archive.md) | Revised by [056](056-the-archive-can-lose-things.md), and extended by [069](069-history-by-range.md) |
| 056 | [The archive can lose things, and a page has a price](056-the-archive-can-lose-things.md) | |
| 011 | [Copy by difference, and keep no record of progress](011-copy.md) | Revised by [036](036-ending-a-copy.md) and [050](050-late-and-large-answers.md). Since [068](068-a-sync-that-keeps-its-work.md), progress is recorded |
| 036 | [A copy ends as a start does](036-ending-a-copy.md) | |
| 050 | [Answers that come late, or do not fit](050-late-and-large-answers.md) | Unverified answers are superseded by [068](068-a-sync-that-keeps-its-work.md) |
| 068 | [A state sync that keeps its work](068-a-sync-that-keeps-its-work.md) | |
| 069 | [History by range](069-history-by-range.md) | |
| 094 | [Four faults around the archives, and two tests that had gone slack](094-archives-and-slack-tests.md) | |

## Clients, overload and fair shares

| | Entry | Since then |
|---|---|---|
| 016 | [Resend when overtaken, not when late](016-client-failover.md) | Revised by [027](027-silence-and-overload.md) and [045](045-turning-back.md), and then superseded by [061](061-one-queue-in-the-sdk.md) |
| 027 | [Silence, and overload](027-silence-and-overload.md) | Admission is revised by [039](039-overload-by-age.md), and failover is superseded by [061](061-one-queue-in-the-sdk.md) |
| 039 | [Who bears an overload, and what turning it away costs](039-overload-by-age.md) | Ages at the leader are superseded by [049](049-shares-by-member.md), and at the node by [062](062-fair-queues-at-the-node.md) |
| 041 | [A cheaper storm, and smoother full blocks](041-a-cheaper-storm.md) | Runs by sender at the leader are removed by [066](066-batches-at-the-leader.md) |
| 045 | [A stream that has shrunk turns its backlog back](045-turning-back.md) | Superseded by [061](061-one-queue-in-the-sdk.md) |
| 046 | [Where the rest of an overload's rate goes](046-what-an-overload-keeps.md) | Continued in [047](047-rationing-a-storm.md), and superseded with it |
| 047 | [Rationing a storm](047-rationing-a-storm.md) | Superseded by [061](061-one-queue-in-the-sdk.md) and [062](062-fair-queues-at-the-node.md) |
| 060 | [Credit in place of refusals](060-credit.md) | The first window is revised by [087](087-overload-in-the-sdk.md) |
| 061 | [One queue in the SDK](061-one-queue-in-the-sdk.md) | |
| 062 | [Fair queues at the node](062-fair-queues-at-the-node.md) | The API's threads rest again, since [086](086-resting-the-api-threads.md) |
| 081 | [No failover into an overload](081-no-failover-into-an-overload.md) | Corrected by [086](086-resting-the-api-threads.md), and revised by [087](087-overload-in-the-sdk.md) |
| 086 | [Resting the API's threads, again](086-resting-the-api-threads.md) | A want of processors lengthens the rest, by [113](113-long-terms-under-load.md) |
| 087 | [What an overload does to a client](087-overload-in-the-sdk.md) | |
| 088 | [Counting the mechanisms](088-counting-the-mechanisms.md) | |
| 049 | [Shared resources are divided by member, in bytes](049-shares-by-member.md) | |
| 054 | [Dividing the shell's resources](054-dividing-the-shells-resources.md) | |
| 055 | [No report of success or of final failure on one node's word](055-no-report-on-one-nodes-word.md) | |
| 076 | [The Java SDK, and a description of the JSON API](076-the-java-sdk.md) | |

## Signatures, memory and operations

| | Entry | Since then |
|---|---|---|
| 004 | [Signatures, hashes and transport](004-signatures-and-transport.md) | The choice of verifiers is superseded by [057](057-which-verifier-decides.md) |
| 031 | [The batch verifier, on blocks like the real ones](031-batch-verifier.md) | **Superseded** by [057](057-which-verifier-decides.md) |
| 057 | [Which verifier decides](057-which-verifier-decides.md) | |
| 034 | [Flat memory](034-flat-memory.md) | The allocator is superseded by [043](043-the-allocator.md) |
| 040 | [The creep](040-the-creep.md) | The trim is superseded by [043](043-the-allocator.md) |
| 043 | [The allocator](043-the-allocator.md) | |
| 053 | [Counting the stake that votes](053-counting-the-stake-that-votes.md) | |
| 098 | [Reloading, rejections, and fewer steps](098-reloading-and-rejections.md) | |
| 099 | [Keys in hardware modules and encrypted files](099-keys-in-modules.md) | |
| 100 | [Two wire versions at once](100-two-wire-versions.md) | |
| 101 | [A release that was run, and a port that can be scraped](101-a-release-that-was-run.md) | |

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
| 085 | [The simulator's own memory, its last bounds, and its distance from the lab](085-what-the-simulator-still-lacked.md) | |
| 082 | [Each fault that the attacks found, and its test](082-each-fault-and-its-test.md) | |
| 083 | [Planted bugs that can be run every day](083-planted-bugs-every-day.md) | |
| 105 | [Attacking recovery keys, rekeying, motions and onboarding](105-attacking-keys-rules-and-onboarding.md) | |
| 106 | [Attacking disaster recovery](106-attacking-disaster-recovery.md) | |
| 112 | [Checking the tests that changed, and the tests of flow control](112-checking-the-changed-tests.md) | |
| 111 | [Attacking the state file's start, the archives and backups](111-attacking-the-state-file-and-backups.md) | |

## Where the replaced designs are

Each of these commits made the change that its entry describes, so its parent holds the design that lost. An option that was built and
then dropped is named, with its commit, in its own entry.

| Entry | Commit | What it replaced |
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

## Older results

- [Performance](performance-history.md), with every run that the performance page once listed.
- [Sizing](sizing-history.md), with the earlier runs of large states and of the soak.
- [Assurance](assurance-history.md), with the audits' seeds.
