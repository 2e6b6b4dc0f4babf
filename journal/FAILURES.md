# What failed

This page collects the designs that lost, the guesses that were wrong and the targets that were missed. Read it before you try one of them again.
It covers the work for releases 0.4.0 and 0.5.0, and the most instructive cases from before. Each figure is from the entry that it links to, and many are of a single run.

## Designs that lost

These were built and measured, and then dropped or deleted. [The index](README.md#where-the-replaced-designs-are) names the commits that keep their code.

### Ordering and spreading

| Design | Why it lost | Entry |
|---|---|---|
| Lanes: a hub in each site spreads requests, and the leader sends only their names | They added 4 to 22 ms to the median and up to 16% to processor time. They relieved only the leader's link, of which nobody had run short | [1301](1301-lanes-against-one-leader.md), [2720](2720-lanes-are-deleted.md) |
| Changing the leader twice a second | Each change empties the pipeline, and every starved machine gets its turn | [2700](2700-a-leader-stays.md) |
| A node objects to the leader whenever its own request has waited too long | In a surge every node objects, and each change of leader makes the queue longer | [2701](2701-an-overload-is-no-reason-to-object.md) |
| One seat's timeout ends a leader's term | Among 150 noisy validators some seat is always stalled. The leader changed 32 times in two minutes | [2861](2861-the-staying-leader-on-many-machines.md), [3020](3020-complaints-come-first.md) |
| Blocks of 6 MiB, in place of 2 | A large block takes longer at every stage. In a simulated surge the p99 rose from 561 to 670 ms, and with a slower pace views failed | [2722](2722-the-walls-behind-the-leader.md) |
| A block every 20 ms among 150 validators, in place of every 36 | It saved 9 ms of waiting and cost more than that, since each block is two pairings and two syncs for everyone | [3002](3002-following-the-bottleneck-on-many-machines.md) |
| Signing a term's later proposals before its first is published | With slow disks they went stale, and failed the view | [R881](bugs/R881-stale-proposals-behind-a-slow-first.md) |
| Shorter waits before a request is checked and forwarded | The median did not move | [3081](3081-clients-and-their-sites.md) |
| A third collector of votes in each site | Every collector reads every other's sums, which cost starved machines more than it saved | [3041](3041-confirming-among-a-thousand.md) |
| Telling everyone each seat's speed in a roll call | It broke the budget of messages from all to all | [3020](3020-complaints-come-first.md) |
| A forwarding window that is the largest of the last five seconds | It helped less under liars than leaving stalls out, and would lengthen the leader's queue in every overload | [3220](3220-liars-among-150.md) |
| A swamped node's patience with the leader drains slowly | Such a node replays every few seconds, and each replay forgave the leader | [3221](3221-hiccups-and-swamped-nodes.md) |
| The next leader proposes before the last certificate | It gained 6 to 8 ms where we expected 40, and gave Byzantine leaders a new power | [091](091-proposing-before-the-last-qc.md) |
| A surge lifts a view's budget | Attackers could make a surge by themselves | [1321](1321-a-surge-lifts-the-budget.md) |

### Execution, storage and catching up

| Design | Why it lost | Entry |
|---|---|---|
| An index of statements that executes the log again | It ended 16 s behind at 30,000 transfers a second | [2740](2740-the-index-is-made-of-runs.md) |
| Hashing the log's tree beside the feeds | It gained nothing | [2862](2862-the-executor-and-the-signatures.md) |
| Copying every block's leaves for the hasher | Blocks of 500 transfers took 2.7 µs each in place of 1.85, so only large blocks are copied | [3060](3060-hashing-one-block-while-the-next-runs.md) |
| Hashing with no helper threads while processors are short | Two runs of one setting differed by more than the settings did | [3070](3070-hashing-without-helpers-and-a-test-of-the-pipeline.md) |
| Sixteen arenas in the node's allocator | They saved at most 7% of the time, for 40 to 50% more memory. Four were adopted later | [2762](2762-one-arena-stays.md), [3082](3082-an-entry-node-waits-for-memory.md) |
| Equal shares of a server for all lagging nodes | With more than five for each server, none ever catches up | [2561](2561-serving-to-finish.md) |
| Slowing the log for a newcomer that lags | It made an ordinary handover twenty times slower | [1010](1010-serve-a-newcomer-faster.md) |

### Keys and clients

| Design | Why it lost | Entry |
|---|---|---|
| Waits that keep a restored node from voting twice | No wait can work, and these caused six more bugs | [1071](1071-a-cosigner-for-every-validator.md) |
| Trusting whichever cosigner endorses a node's first answer, tried twice | A thief who answers first still wins. The model hid that, since its thief could steal a key only afterwards | [2431](2431-a-second-attempt-at-n401.md), [2520](2520-no-first-answer-on-trust.md) |
| Signing proposals with the split BLS key | It put a pairing before every vote | [2521](2521-a-masked-proposal-key.md) |
| Searching the log for old idempotency keys, by how alike two payments are | Eight bugs came from it, and no such rule can be right | [2400](2400-which-like-payments-are-doubted.md), [2510](2510-import-old-keys-once.md) |
| Gateways that sign under their store's lock | A second gateway added nothing, and a frozen one held up the rest | [2780](2780-gateways-share-no-lock.md) |
| A separate transport and light client in each SDK | The copies drifted into bugs. Of 32 changes to the Rust client, 20 had to be made three times | [2590](2590-one-client-core.md) |
| A client weighs each endpoint by the member that it claims to be | One forger could claim every seat | [2550](2550-a-quorum-vouches.md) |
| A client copies its calls early when its node lags | Near the network's limit, the copies fed the overload | [3090](3090-a-test-of-the-front.md) |
| Compressing sealed details, with or without padding | A script found a payer's account number from the lengths alone | [2800](2800-what-shorter-seals-show.md) |
| Keeping a leap of the clock out of block time | No node can tell a wrong leap from a correction | [2062](2062-a-running-node-doubts-a-leap.md) |
| Numbers of holds that cannot be guessed | The header's count and a hash that changes still told whether a hold was open | [3321](3321-what-a-service-may-still-learn.md) |

## Wrong guesses

| We thought | It was | Entry |
|---|---|---|
| Changes of leader set the slowest transfers | The tail did not fall once the leader stayed. Most of it was the API, which held calls back to batch them, and took distance for overload | [2700](2700-a-leader-stays.md), [2930](2930-the-calm-tail-is-gathering.md) |
| A cold network is slow because of the forwarding window. The arithmetic even matched | TCP's slow start, as far as a model can show | [2723](2723-why-a-cold-network-is-slow.md) |
| Some validators get blocks late because relays are slow | They checked every signature until they were 32 blocks behind, and so stayed there | [3043](3043-a-slow-node-skips-at-once.md) |
| Replays are slow because of the servers' limits | The node gave its executor only two blocks at a time, and its cache stayed cold | [3050](3050-a-replay-slower-than-the-log.md) |
| Threads that help with hashing wait for a core, and that is lost work | They were idle threads that yield, which the kernel counts as waiting | [3070](3070-hashing-without-helpers-and-a-test-of-the-pipeline.md) |
| Fewer forks would cure the executor's waits | Only stages that need not wait for each other help | [3060](3060-hashing-one-block-while-the-next-runs.md) |
| One entry node is held back by its ordering thread | At first it was the limit of two signature jobs at a time | [2761](2761-admission-in-batches.md) |
| A hash table would beat a tree for the calls in flight | Each step missed the caches. Calls come and go in order, so ordered structures won | [2760](2760-a-bulk-call-in-the-sdk.md), [2761](2761-admission-in-batches.md) |
| An overload was being borne well | Changes of leader had been emptying the queue of repeated requests, and so hid a collapse | [3020](3020-complaints-come-first.md) |
| One build was 150 ms slower than another | Without link-time optimisation, the two had inlined the signature verifier differently | [3080](3080-gathering-by-the-work-that-waits.md) |
| Liars' junk filled the links, in the run that held transfers for 37 s | A false trail. Their objections kept honest leaders at a small budget, and each stall reset a busy node's forwarding window | [3220](3220-liars-among-150.md) |
| The simulator showed that liars cost under 2 s | It had been run at 48 seats, where a leader's budget is three times that among 150 | [3220](3220-liars-among-150.md) |
| A later fix had made leaders change too often on noisy hosts | The test had passed by luck. A hiccup of the leader's seconded any node whose own troubles lasted | [3221](3221-hiccups-and-swamped-nodes.md) |
| A newcomer's processors are busy with copying the state | Half of their time went on the index of statements | [3240](3240-a-newcomer-on-a-busy-log.md) |
| A start of 400 GB needs a new file format | Only four of sixteen threads were at work | [3061](3061-what-a-deployment-adds-and-a-quicker-start.md) |
| No proof can show that history was waived | One always could. The client already decoded it, into an unused field | [2570](2570-a-proved-waiver.md) |
| Release 0.2.0 cannot sign under protocol version 3 | Its real binary paid there, with no tag | [2510](2510-import-old-keys-once.md) |
| A gateway should drop idle connections as a node does, oldest first | There the oldest were the sound ones, and the newest were the leak | [3160](3160-a-gateway-as-a-service.md) |
| Once events were stored in runs, PostgreSQL would keep up | It spent 71% of its time compressing the longer rows | [3101](3101-events-in-runs.md) |

## Missed targets

These are the misses as their entries left them. [The performance page](../docs/reference/performance.md) has the current figures.

| Target | Result | What was in the way | Entry |
|---|---|---|---|
| A worst-window p99 of 400 ms, among 150 validators at 30,000 a second | 497 ms on 150 machines. On 75 noisier ones, 642, and 930 with a handover that failed | The slowest transfers start or end on a machine that is starved | [3002](3002-following-the-bottleneck-on-many-machines.md), [3202](3202-the-final-design-on-many-machines.md) |
| A surge to 500,000 a second | 250,000 to 420,000 settled, and 260,000 to 340,000 in the last run | The executor's thread, and eight noisy cores | [3240](3240-a-newcomer-on-a-busy-log.md), [3202](3202-the-final-design-on-many-machines.md) |
| A handover at 200,000 a second, within 1 s | 7.3 s among 150, with no newcomer ready. Then 10.3 s among 60, with most ready in 37 s | In the last run, a leader on a starved host kept its term | [3240](3240-a-newcomer-on-a-busy-log.md), [3202](3202-the-final-design-on-many-machines.md) |
| A site goes silent at the peak, within 2 s | Over 24 s, at only 80,000 a second | A bare quorum waits for its slowest host | [3202](3202-the-final-design-on-many-machines.md) |
| A restart of 115 validators, within 1 s | 3.1 s, and then 1.5 | Not traced | [3002](3002-following-the-bottleneck-on-many-machines.md), [3202](3202-the-final-design-on-many-machines.md) |
| A worst-window p99 of 300 ms in the scale model | 336 to 347 ms | The close holds up about 200 ms of requests | [3201](3201-a-newcomers-first-block.md) |
| No load is slower than in release 0.3.0 | Sixteen validators with one thread each spend about 15% more on a transfer, and censors hold one a second longer | Not traced | [3210](3210-one-machine-beside-the-last-release.md) |
| A thousand deployed validators, through a handover and at 100,000 a second | The run failed. The handover never began, and about 25,000 a second settled | A bug of the SDK, and delays that were not traced | [3200](3200-a-thousand-deployed.md) |
| A quarter of the stake lies, within 2 s | 37 s among 150 real validators. Two fixes took a model of that run from 9 or 10 s to about 3, and the real run then gave 20 | One censor's turn is over 2 s. The rest is not traced | [3220](3220-liars-among-150.md), [3202](3202-the-final-design-on-many-machines.md) |
| A leader that turns twenty times slower costs under 500 ms | 566 to 779 ms in one simulation, which is worse than before | A quicker test would also fire on every hiccup | [3020](3020-complaints-come-first.md) |
| A paused entry node costs under 2 s near the network's limit | Up to 9 s on real processes, and up to 3.3 s in simulation after a fix | Not traced | [3081](3081-clients-and-their-sites.md), [3090](3090-a-test-of-the-front.md) |
| A million transfers a second | Not shown. A deployed validator took 11.7 µs for each | Processor time, and then the ordering thread | [3061](3061-what-a-deployment-adds-and-a-quicker-start.md) |
| 800,000 a second at one entry node | 646,000 to 742,000 | Its ordering thread | [3082](3082-an-entry-node-waits-for-memory.md) |
| The SDK takes 8 µs for a transfer, or 3 in bulk | About 21, and 4.7 | A message and a task for each call | [2760](2760-a-bulk-call-in-the-sdk.md), [3082](3082-an-entry-node-waits-for-memory.md) |
| A gateway takes 40 µs for a JSON call | 67 to 71 | The HTTP server and its runtime | [3100](3100-what-a-gateway-spends.md) |
| A gateway takes 80 µs for a pacs.008, and a validator stores 600 bytes | 185 to 242, and 970 | Both banks read and check the XML. Holds are not bundled | [3100](3100-what-a-gateway-spends.md) |
| Four gateways carry 3.6 times what one does | 2.0 to 2.3 times | Each follows all of the bank's payments | [3100](3100-what-a-gateway-spends.md) |
| A sparse statement is read at 500,000 lines a second | 14,000 to 126,000 | A line costs the hashing of its neighbours | [2741](2741-reading-follows-its-answer.md) |
| The follower opens 100,000 sealed details a second | 17,500 on four cores | Processor time | [3120](3120-the-follower.md) |
| All the checks take under 20 minutes | No whole run that passed did | The simulator's scenarios begin late | [2582](2582-checks-side-by-side.md) |

## What was left unfinished

[The known issues](../docs/reference/known-issues.md) list the open bugs, with a marked test and without. Entries [2863](2863-remainders-with-no-marked-test.md) and [3003](3003-remainders-with-no-marked-test.md) list the faults that had none when they were written, and [3280](3280-checking-the-gateways-promises.md) and [3320](3320-the-remainders-settled.md) say what became of most.
These are left of them, and still have no marked test:

- The long delays of [3200](3200-a-thousand-deployed.md) and [3202](3202-the-final-design-on-many-machines.md), which show only on many machines.
- A test of the second site that stalled once in about 150 runs ([3370](3370-testing-a-newcomers-first-term.md)).
- Three small faults of [3260](3260-checking-the-promises-of-version-4.md): the archive's first segments, a gateway that slows while PostgreSQL holds a snapshot, and an error of `standby admit` that hides its cause.

The finds of [3401](3401-testing-the-scheme-and-the-deployment.md) are nearly all open, and so are many of the bugs that testers found in 0.4.0.

[2301](2301-attempts-at-four-stalls.md) has the attempts at four stalls, none of which was kept.
