# Assurance: earlier results

The results that [the assurance page](../docs/internals/assurance.md) once gave in full, and details that it has no room for, newest first.
[Journal 020](020-the-audit.md) has the audits before these.

## The page as it stood at e0b59f5b

These sections are unchanged, so "latest" and "now" speak of the commits that they name.

### The latest results

These are from before the fixes of [journals 117 and later](BUGS.md); [promises.md](../docs/reference/promises.md#the-runs) has the latest runs. Each row names the commit that it ran at. [The journal](assurance-history.md) has older results.

| Check | Result |
|---|---|
| The audit, at 26a08bb | Seeds 29113, 29324 and 29404 passed: 192,000 transfers, through 12 kills, 6 pauses, 6 cuts, 4 wipes, 2 restores, 18 handovers and 3 attacks |
| With `--settlement`, at 26a08bb | Seeds 26040, 26057, 26284, 26313, 26354, 26565, 26598, 26839, 26938 and 26987 passed: a million entries and 17,000 certificates, through 52 kills, 8 wipes, 43 handovers, all 27 lies and all seven rude clients |
| With `--overload`, at 26a08bb | Seeds 26112 and 29188 passed: 897,000 transfers and 9 handovers |
| With `--rekeying`, at 26a08bb | Seed 961 passed, with 1 wipe and 5 handovers. The maximum latency was 3.0 s, so [the waits of 16 to 18 s](105-attacking-keys-rules-and-onboarding.md#rekeying-on-real-processes) on an overloaded machine did not recur |
| All four kinds, earlier | [All 16 runs at f9c6ab4](assurance-history.md#at-f9c6ab4) passed, and [all 25 at 5024b9a](assurance-history.md#at-5024b9a). They had 6.1 million transfers and 164 handovers |
| `bench/liars/run` on 16 cores, at 26a08bb | [13 lies](assurance-history.md#at-26a08bb), `crowd` among them, passed in one run each, with a maximum latency of 1.7 s against a limit of 5. The other 14 were not run |
| `bench/liars/run` on 16 cores, at f9c6ab4 | All 27 lies passed, in one run each, with a maximum latency of 2.0 s against a limit of 5. So did `slow+censor` and `stuff+censor`, with 1.4 and 0.8 s. [The journal](assurance-history.md#each-lie-at-f9c6ab4) has each figure |
| `bench/liars/run` on 8 cores, at 5024b9a | **Two of six runs failed** the limit of 5 s: `crowd` with 16.4 s, and `stuff+censor` with 6.4 s. The lab's checker found no violation. On the same cores b662b0e failed 3 runs of 3 and 1 of 3. [Both have since been fixed in part](../docs/internals/assurance.md#known-limits). `long-chain`, `amplify`, `stuff` and `whisper` passed, and the rest were not run |
| [The simulator](../docs/internals/simulator.md), with toy signatures | The 1,000 fixed seeds and those of 40 validators passed at 75850ed, and those of 150 at 4b1a983. `make test` runs the regular ones again |
| [The adversary's search](../docs/internals/simulator.md#the-adversary), at 26a08bb | 10.2 core-hours and 93,000 trials found nothing. One of the five processes was stopped after its search, while it shrank its best strategies. The two searches before it each found something: [a bound on memory that was in the wrong unit](115-a-bound-in-the-wrong-unit.md), and [a halt at a handover](116-a-rate-limit-that-dropped-its-queue.md), which an earlier ten core-hours had missed. So a clean search of this length is weak evidence |
| Planted bugs, at 26a08bb | **All 285 are caught.** Several that later defences mask are caught only by unit tests. They include the faults that attacks found ([journal 082](082-each-fault-and-its-test.md)) |
| Real power losses, at f9c6ab4 | 30 validators on ten machines all lost their unsynced writes at once, five times: four in an open roll call, the last of them under a burst of 40,000 a second, and one just after a close. All 1.1 million transfers got their receipts, and the longest gap was 4.0 s |

**Not repeated on this design with cores to spare:** `pause-under-backlog.csv`, whose row on this page is of older code. `bench/overload` [was repeated](985-an-overload-with-cores-to-spare.md) with 16 validators and 8 s, but not with its defaults of 50 validators and up to 40 s.

### The five promises

These results are of the audit's 16 runs at 26a08bb, on a 32-core Xeon with IFMA whose other cores were busy. Each run had six cores, or eight with `--settlement` and four with `--overload`.
Each seed was chosen before its result was known, and was run once at a commit. Twelve of the 16 repeat seeds of the earlier audits, and four were drawn afresh.

| Promise | Check | Latest result |
|---|---|---|
| 1. A saved transfer is never lost or reordered | Audit: no later transfer precedes a receipt; any node, in any epoch, gives that same receipt and never denies it | Held |
| 2. One log, with one entry at each position | Audit: positions are unique, and every node's balances match one replay. Lab: the logs are compared | Held |
| 3. Only the certified committee has a say | Audit: all nodes name one checkpoint for each epoch. Lab: each is signed by the committee before, and follows from the log | Held |
| 4. Reads give epoch and position, and never go back | Audit: every read against its client's earlier receipts and reads, and against the replay | Held |
| 5. A quorum commits; otherwise a delay or an explicit retry | Audit: every transfer gets a receipt, no silence lasts 15 s between faults (the limit is now 10 s), and every refusal says when to retry | Held, and the longest silence was 1.5 s. The maximum latency was 5.9 s, and 24 s with `--overload`. The worst at f9c6ab4 and 5024b9a were 2.1, 7.1 and 31 s |

[The simulator](../docs/internals/simulator.md) checks all five too, with power losses, damaged disks, skewed clocks and twins.

### The others

"Held" and "passed" are for the runs above, unless a row says otherwise. `make test` runs the named tests.

| Promise | Check | Latest result |
|---|---|---|
| A kill, pause, cut or restart costs time, never a right answer | Audit: all of the above | Held |
| A restarted, restored or wiped node catches up before it answers | Audit: none of its reads is older than a receipt given before it started | Held |
| … and before it votes, and never equivocates | The simulator's safety checker, which judges every signature | Passed |
| [A recovery](../docs/operate/disaster.md) keeps every commit, needs its digest, and leaves the old committee unable to commit | `cli/tests/processes/disaster.rs`; `sim/tests/scenarios/disaster.rs`; both models in `spec/` | Passed. The audit has no disaster |
| [A new network](../docs/operate/disaster.md#found-a-new-network) has all of the old one's money, and takes none of its requests or receipts | `cli/tests/processes/new_network.rs`; `sim/tests/scenarios/disaster_plans.rs` | Passed |
| A resend pays once, and returns the first receipt | Audit: one call in 25 is a resend; the replay would show a second debit | Held |
| Receipts and entries are served with no quorum, and balances are not; a majority of the seats without a quorum of the stake commits nothing | `cli/tests/processes/settling.rs` | Passed |
| A sequence gets one entry, whatever became of its key; the command keeps a request that is in doubt | `ledger/tests/rules/sequences.rs` and `members.rs`; `cli/tests/processes/settling.rs` | Passed |
| Only the owner debits, nothing is overdrawn, and money is conserved | Audit: every outcome and balance against the replay | Held |
| No member passes its stake ceiling or its quota; absentees cannot trap an exiting validator; a version needs the governors' consent | `ledger/tests/rules`; `spec/handover/src/seating.rs`; `cli/tests/processes/membership.rs` | Passed |
| A batch can be all or nothing; stake is paid out once, after unbonding; the governors remove only the long absent | `ledger/tests/rules`; `cli/tests/processes/membership.rs` | Passed |
| Absences do not shrink the honest stake, leaders cannot hide the roll call, retired keys evict nobody, and a seat moves to a node key only with its answer | `sim/tests/scenarios/blinded_newcomers.rs`, `old_keys_evict.rs`, `new_node_keys.rs`; the simulator's seeds; `spec/handover` | Passed |
| Leaders cannot keep a newcomer too far behind to answer a roll call, and no payment waits for one that lags or lies about it | `sim/tests/scenarios/blinded_newcomers.rs`, `laggards.rs`, `main_job.rs` | Passed in the simulator, [up to a stated rate](../docs/internals/protocol.md#a-newcomer-that-is-behind). Real processes have had only honest newcomers that fell behind |
| A seat needs an answer to the roll call, which only a quorum can cut short; an exiting validator may switch off once a later quorum holds its history | `ledger/tests/rules/handover.rs`; the simulator | Passed |
| An SDK takes no forged receipt, and its follower skips no entry | `client/tests/sdk/verifying.rs`; the `forge-reads` lie | Passed |
| An old proof of a sequence passes no old receipt off as new; the command rejects a request or a receipt whose readable fields were altered | `cli/tests/processes/lying.rs` | Passed |
| No one node makes a governor approve another motion than it read, and no one bank anchors a newcomer to a retired committee | `cli/tests/processes/lying.rs` | Passed |
| The Python SDK gives the same verdicts, and a service that is killed pays once; the formats do not change unnoticed | `sdk/python/check`; `ledger/tests/vectors`; `storage/tests/store/format.rs` | Passed |
| The Java SDK gives the same verdicts, settles a hold through a handover, and believes no forged answer; `openapi.yaml` is true of running nodes | `sdk/java/check`; `proto/check` | Passed |
| In each currency, balances, holds and stake add up to the supply; a hold resolves once; deadlines and freezes hold | `ledger/tests/rules`; the simulator's family `settlement` and the lab's `--two-phase`, both judged by `checker/src/books` | Passed |
| A recovery key wins a member back only after its delay, and the governors alone never can; rekeying closes are bounded and change no stake; unbonding only grows | `ledger/tests/rules`; the simulator's family `administration` and the lab's `--two-phase`, both judged by `checker/src/books`. No model in `spec/` covers them | Passed |
| Tokens and certificates change with no restart, and a revoked token loses its streams; keys sign from a hardware module | `cli/tests/processes/access.rs`, also under load with a node killed; `keys.rs`, with SoftHSM | Passed |
| A proved statement leaves nothing out; an idempotency key pays once | `cli/tests/processes/two_phase.rs`; `sdk/python/tests/test_settlement.py`, with a node that hides lines | Passed |
| A key pays once whatever the options, a void or a crash; only the receipt decides the exit status; no command reads from before an earlier one | `cli/tests/processes/{outbox_place,exit_status,going_back}.rs`; `client/tests/sdk/outbox.rs` | Passed |
| A statement lists what moved money, also after crashes | `cli/tests/processes/statements.rs` | Passed |
| `epochal audit` names the first wrong position of a false log | `cli/tests/processes/auditing.rs` | Passed |
| Pruned entries are still served | Audit: a third of the seeds prune. `cli/tests`: archive, backup and repair | Held; passed |
| Replacing every disk by the runbook loses no entry, with or without pruning; no claim or margin rests on history that cannot be read | `cli/tests/processes/history.rs`; `sim/tests/scenarios/lost_history.rs` | Passed |
| Nothing is pruned before the archive has it | `storage/tests/store/archive.rs`, with power losses | Passed |
| What the archive loses is noticed, fetched from peers and archived again | `storage/tests/store/archive_loss.rs`; `cli/tests/processes/history.rs` | Passed |
| With [public archives](../docs/operate/history.md), every entry outlives every founder and any one archive; none can forge an entry; no leaver is released on the strength of archives that are known to have lost it | `sim/tests/scenarios/archives.rs`; `storage/tests/store/public.rs`; `cli/tests/processes/history.rs` | Passed |
| Confirmed data outlives a power loss, or a failed write | `storage/tests/store/power_loss.rs`, at every write; `cli/tests/processes/stopping.rs` | Passed |
| A transfer that confirmations saved outlives a power loss of all | `sim/tests/scenarios/confirming.rs`: the only holder of its certificate stays down, or a quorum comes back by degrees | Passed |
| Deferred writes outlive a power loss, whatever the next cache | `storage/tests/store/write_back.rs`; the audit, for kills | Passed |
| What a start or a state sync has redone only in memory outlives the next power loss | `storage/tests/store/redo.rs` and `copy.rs`, at every write and with every unsynced name lost; the simulator | Passed |
| A page that was shed from the cache is read, proved, served and written as if it had stayed | `ledger/src/state/tests.rs`, with roll-backs and torn flushes; `storage/tests/store/write_back.rs`; the simulator, with eight planted bugs | Passed |
| Under a leader that keeps to its room, shed pages have a bound, and flushing alone ends congestion | `ledger/src/state/tests.rs` | Passed |
| A full disk stops a node cleanly; a backup restores, and holds no key | `storage/tests/store/power_loss.rs` and `verify.rs`; `node/tests/node/history.rs` | Passed |
| A backup, a restore and `epochal verify` fail on damage or a missing file, and name it; a lost hash journal costs only time | `storage/tests/store/verify.rs`, `hash_journal.rs` and `random_lives.rs` | Passed |
| Damage is never served | `storage/tests/store/corruption.rs`; the simulator | Passed |
| Receipts outlive every founder and its disk | `first_epoch_receipts_outlive_every_founder_and_their_disks` | Passed |
| A rolling restart loses nothing, and the version moves only with a quorum | `cli/tests/processes/stopping.rs`; `node/tests/node/upgrade.rs` | Passed |
| One honest peer is enough for state sync, which outlives a crash and a handover; a server keeps to its pace | `replica/src/sync/state/tests`; the simulator | Passed |
| Old keys are erased, and prove nothing; a rival history stops a client until it has held the true checkpoint for a trusting period | `cli/tests/processes/stale_keys.rs` | Passed, but for [T1](../README.md#known-issues) |
| Equivocation costs the seat and the stake | `sim/tests/attackers.rs` | Passed |
| An honest validator cannot be framed with a key that still sits | The simulator's safety checker | Passed |
| Agreement never rests on clocks: one that is far ahead does not carry the log with it, and correcting all of them does not stop the network | `sim/tests/scenarios/ordering.rs` and `halts.rs` | Passed |
| No long chain, costly coding, whispered answer or crowd of observers halts commits or a handover | `sim/tests/scenarios/halts.rs` and `crowding.rs`; `bench/liars/run` | Passed. On fewer than eight cores `crowd` [can fail the limit of 5 s](../docs/internals/assurance.md#known-limits), though commits and the handover went on |
| A request that the ledger would skip is declined, and not held for ever; neither distance nor a flood of forgeries keeps one from the log | `sim/tests/scenarios/short_terms.rs`, `slow_checks.rs` and `sieges.rs` | Passed |
| Every verifier of client signatures gives ZIP-215's verdict, and the SIMD verifier's rejection is never final | `protocol/src/ed25519/tests.rs`: Wycheproof, and hostile batches with small-order and non-canonical points | Passed |
| Only a majority of the governors replaces a governor's key, and the old key is then worthless | `ledger/tests/rules/governors.rs` | Passed |
| A founding profile pays after every founder has left or moved; a member that lists another's address gets no token for it, and stops no client | `cli/tests/processes/onboarding/committee.rs` and `cli/tests/processes/listed_endpoints.rs`; the Python and Java SDKs' tests | Passed |
| Strangers get no peer connection, and are only asked for checkpoints; outside a localnet, callers need TLS and a credential; the public port serves no administration | `node/src/p2p/tests.rs`; `node/tests/node/auth.rs` and `admin.rs` | Passed |
| The admin port shows no account or entry without a credential | `node/tests/node/admin.rs` | Passed |
| Key files are private | `node/src/home/key_file.rs`; `storage/tests/store/history.rs` | Passed |
| Bad input is named; expired trust says how to renew it | `cli/tests/processes/bad_input.rs` and `stale_keys.rs` | Passed |
| Every queue has a bound, except [the headers of failed views](../SECURITY.md#the-limits), which are kept until the next commit | Reading; `node/src/runtime/credit.rs`; the `flood` lie | Passed |
| One credential cannot take another's connections or memory; a slow name delays only its owner | `node/tests/node/quotas.rs`; `node/src/api/metering.rs`; `node/src/p2p/tests.rs` | Passed |
| The margin counts a slow voter, and not a validator that has lost its key | `sim/tests/scenarios/participation.rs`; `cli/tests/processes/health.rs` | Passed |
| The SDK fails over, and makes no retry storm in a stall | `client/tests/sdk/failover.rs` | Passed |
| … also when a validator dies with a long queue | `bench/events/pause-under-backlog.csv` | Passed |
| Every call of a deep backlog gets its receipt when its validator is killed, freezes, censors it or grants without end. None is overtaken by more than the limit | `client/tests/sdk/backlogs.rs`; `sim/tests/scenarios/load.rs`; `client/src/policy/tests` | Passed |
| A call that expires says why, and how far it had got | `client/tests/sdk/reasons.rs`; `node/tests/node/credit.rs` | Passed |
| A client that connects and writes without end, and never reads, is stopped at its own credential's share | `node/tests/node/quotas.rs` and `credit.rs`; `node/src/runtime/waiters.rs` | Passed. This row and the two above are held to 34 [planted bugs](112-checking-the-changed-tests.md) |
| Most of a backlog that failed over comes home, and a client that withdraws its calls keeps its connection | `client/tests/sdk/overload.rs`; `node/src/runtime/http.rs` | Passed |
| Every call within its credit is answered, or told why not, in five seconds: a node that is stuck on its disk still says "retry", and the SDK hears it | `node/tests/node/api.rs`, `client/tests/sdk/overload.rs` | Passed, but for [O8](../README.md#known-issues) |
| An overload loses nothing, is told to retry, and leaves no after-effects | `bench/overload` | **The script fails its target of 80% of the rate.** In [three runs at b71afa59](985-an-overload-with-cores-to-spare.md) it kept **67 to 72%**, against 70 to 72% at 2c17eeb. Every transfer settled, and latency was normal within 1.2 s of the backlog's end. With the clients on one busy core, [one run](910-a-short-soak.md) **did not clear** in time. On older code nothing was lost, memory was flat after 20 s, and the rate kept **66 to 77%** by that script, and 87 to 91% by an independent method. In [one of those runs](performance-history.md) **latency stayed high** afterwards. At 2c17eeb, on busy cores, it kept **43%**, and later 28%, [of a best rate that it never had under load](540-every-lie-and-an-overload.md) |
| Memory, open files and pruned disk stay flat for an hour of handovers and faults | `bench/large/soak`, judged by `bench/large/flat` | [Flat](sizing-history.md#measured-a-soak-of-one-hour) for one hour at 5024b9a, with 7.2 million transfers and 60 handovers |
| One client's flood does not starve another, whatever age it claims | `cargo test -p epochal --test processes flooding -- --ignored --nocapture`; `replica/src/mempool/pool/tests.rs` | Passed. With four validators on eight cores, the other client waited 0.7 s at most |
| … nor do its reads hold up the log | The same command; `node/tests/node/api.rs` | Passed. The other client waited 0.1 s at most |
| No false age, large request or observer gains a member more than its share | `sim/tests/scenarios/ages.rs` and `crowding.rs`; `replica/src/mempool/proposal_queue/tests.rs` | Passed |
| Builds one wire version apart work together, and a rolling upgrade never stops receipts for a second | `release/upgrade`; `node/src/p2p/tests.rs`, `node/tests/node/wire.rs` | Passed, with a second version that was made for the test, and not across [the change to votes](820-votes-that-name-no-checkpoint.md), which is no rolling upgrade. On an idle machine the longest gap in six runs was 75 ms, at 6ec9dc9. On an overloaded machine [one run of eight had a gap of 2.4 s](100-two-wire-versions.md) |
| A release reads what any earlier one wrote, accepts the last one's config, and only adds to the API, `--json` and the metrics; an SDK works with later nodes | The fixtures and the vectors pin today's formats. The rest is left to review | **Not checked**, since there has been no release |
| The commands that the guides and runbooks show work, and `--json` prints the documented shapes | `cli/tests/processes/documents.rs`, `runbooks.rs` and `json_output.rs` | Passed |
| A validator can hold 400 GB of state at 30,000 transfers a second | [A projection](../docs/operate/sizing.md#projected-400-gb-at-30000-a-second) from 40 GB | **Not checked** |
| No one leader holds the network up for 5 s, unless timeouts have backed off | `sim/tests/attackers.rs`, `sim/tests/scenarios/leaders.rs`; `bench/liars/run` | Passed, [lately with every lie on eight cores](../docs/reference/promises.md#the-runs). [Several in a row can](../docs/internals/assurance.md#byzantine-leaders-in-a-row), and [earlier runs on eight cores failed](../docs/internals/assurance.md#known-limits) |
| Byzantine validators cannot take over the lead by making the others sit out | `replica/src/ordering/timing/leader_health.rs` | Passed |
| No input makes a decoder panic, or a verifier accept a falsehood | [fuzz/](../fuzz/README.md): nine targets, ten minutes each | Nothing found at f9c6ab4 |
| The rules themselves are safe | [spec/](../spec/README.md), within small bounds | Passed |

Many of these failed at first. [Journal 020](020-the-audit.md) tells of those failures, and it and
[journal 042](042-second-reading.md) give a second reader's verdict on each test that was changed.

### Byzantine leaders in a row

Leaders follow a fixed order, and no order can keep every few seats apart. So Byzantine leaders can make a transfer wait
for several turns, though it takes luck or well-placed seats. Terms are [long under a backlog](113-long-terms-under-load.md), which any member can cause
with a flood, and **a quarter of the stake can then make a transfer wait over 5 s**. These are the longest waits with five attackers among twenty
validators, 10 ms apart, at b662b0e. **Terms and the back-off of timeouts have changed since, and the table has not been measured again.** `--term-ms 1400` stands in for the backlog.

```
testing/sim/variants/fast waits --validators 20 --hop-ms 10 --fault censor --equals 5 --close --seeds 100
testing/sim/variants/fast waits --validators 20 --hop-ms 10 --fault overstay --in-a-row 4 --seeds 3 --term-ms 1400
bench/liars/rows
```

| They censor, and | Any five equal seats, for 20 s with a handover | Four in a row | Five in a row |
|---|---|---|---|
| hand over on time (`censor`), with short terms | 1.2 s | 1.2 s | 1.5 s |
| never hand over (`overstay`), with short terms | 2.2 s | 2.2 s | 2.7 s |
| hand over on time, with long terms | **5.8 s**; over 5 s in 1 seed of 100 | **5.8 s** | **7.2 s** |
| never hand over, with long terms | **6.3 s**; over 5 s in 1 seed of 100 | **6.3 s** | **8.2 s** |
| Choices of five that ever lead so, in 3,600 views | | 7.1% | 0.6% |
| How often in 3,600 views: on average, and for the worst choice | | 3.7; 117 | 0.2; 51 |

The simulator offers 50 transfers a second here, and is never short of processors. More and smaller attackers can make longer rows,
and those can pass 5 s with short terms too.

### Not covered

- **The readings have not converged.** Nearly every attack on the [fixes of journals 117 and later](BUGS.md) found another bug, and the last of those fixes
  have not been attacked by anyone else.
- Two runs at 100,000 transfers a second [stuck while the lab collected the logs](performance-history.md#at-peak-load-on-separate-machines). [The likely cause](192-h3-one-large-commit.md) is fixed, and they have not been repeated.
- The audit runs on one machine, with at most ten validators, for half a minute at a time. A killed process keeps its page
  cache, so this is no test of a power loss.
- Its overloads have no Byzantine validators, cuts or lost disks. A run that leaves transfers unresolved is judged by the lab's checker alone.
- The lab counts a call that ends at its deadline as told to retry if its validator refused others on that stream meanwhile. The audit excuses no wait for that, but sees the answer
  to each submission only with `--settlement`. Otherwise a call that was dropped goes unseen if a resend gets its receipt within 30 s.
- Its limits of time leave out every round of faults, even one that spares a quorum. [The outside checker](../docs/reference/promises.md) does not.
- Only seeds with `--settlement` draw `false-age` and the five newer lies. None draws a state between once and twice its cache, which was last audited at 756ea0e.
- Only with `--settlement` does it verify signatures and proofs itself, and then not the log's range proofs, since it rebuilds the tree.
- Changes of node key, withdrawals, quotas, statements, feeds and public archives are tested, but not under its faults. It does not
  judge when a day ends, or whether the seating rules were followed.
- It cannot see votes, so it shows that a node catches up before it answers, and not that it does so before it votes.
- A resend is not sent if its first call is still under way and the client has three such copies out. It then shares the first call's receipt,
  and proves nothing. That is so for most resends in an overload.
- It never stalls a disk.
- A seed fixes the events and not the interleaving, so a failure may not come again. Keep its files, and script it in the
  simulator.
- Its Byzantine validators do not collude, as [the adversary's](../docs/internals/simulator.md#the-adversary) do, and never hold a third of the stake. Only the simulator skews clocks.
- It does not judge who was evicted, so only the simulator shows that no honest validator is framed.
- `bench/liars/run` has one seed and one set of seats, in one site. It does not test liars under a backlog that honest clients made.
- That every queue is bounded rests on reading the code and on the `flood` lie. No run has lasted for over an hour.
- No attacker tells each voter that it is late; that rests on a unit test. Nodes now ignore the age that a client claims. A peer's false claim that
  its requests come from light clients (`false-age`) meets a deep backlog only in one script. The flood on real processes is one client's at four validators, and passes without its fix too.
- The flood of reads is over one connection, and of accounts that are in memory.
- The audit's states are small, so its restarts seldom leave redone pages dirty. Half of the simulator's seeds force that.
- The soak's rule would pass a leak of up to 3 MiB in 40 minutes, and judges clients' connections only by their lowest count. Its last hour used seed 3, and not seed 2, which had [failed several times and passed once](043-the-allocator.md).
  Since the fixes it has run only for [twelve minutes](910-a-short-soak.md), which is too short to judge flatness.
- The Python and Java SDKs are tested with a frozen validator and one that lies, but not under the audit's faults.

### Known limits

[SECURITY.md](../SECURITY.md#the-limits) and [storage.md](../docs/operate/storage.md#limits) have the limits of the design. Also:

- For the first five leaders' turns after it is cut off, a node answers reads as of its last commit, and labels them so. Then its
  [read gate](../docs/internals/protocol.md#reads) shuts. No answer is older than what its client has seen. A machine that was suspended with all its clocks has those five turns when it resumes.
- The command and the SDKs keep their position beside the trust file. With no trust file, it lasts only as long as the client.
- [Byzantine leaders in a row](../docs/internals/assurance.md#byzantine-leaders-in-a-row) cost a term each, and a grace period more if they never hand over. Four can make a transfer
  wait over 5 s while terms are long, and fewer can just after a stall.
- **Byzantine validators that both stuff and censor can make a transfer wait over 5 s.** On eight cores, `stuff+censor` failed with 6.4 s at 5024b9a, and in one run of three at b662b0e, with 6.5 s.
  It took 7 s at 001e5dd. Leaders now read only so much of each member, and two runs on a busy machine passed, with 2.8 and 4.9 s, as did one at 7e8ced3b, with 2.6 s. A simulated host with nothing to spare still has [8 s, and 15 s with small forgeries](1262-a-budget-for-fetches.md#what-is-left-of-k20).
- **A crowd of observers can overload a network that is very short of processors.** Fetches now give way to ordering, and with twenty validators and their load on eight cores `crowd` passed with 2.4 s, in one run.
  In one that got only four of those cores it failed with 19 s. Each member now has [a budget for fetches](1262-a-budget-for-fetches.md), except that newcomers have the full rate, and so do seats while nothing commits.
- Promise 5 sets no time. [Its argument](../docs/internals/protocol.md#why-every-request-is-placed) says how slowly timeouts can grow. Where attackers hide a very slow honest validator, simulated transfers took from ten minutes
  to [an hour and a half](628-challenges-reset-the-time-of-failures.md). Timeouts have since come to [follow a validator's catching up](845-catching-up-is-a-step.md). Slowness that shows neither there nor in a ping can still take hours.
- Leaders that report a backlog to only some validators can fail over a quarter of the views, though no transfer then took over 0.3 s.
- A validator that the quorum does not need can fall behind, and under a heavy load a crowd can [keep it so](617-answers-that-all-come-too-late.md). If the quorum then needs machines that cannot carry the load, receipts stop until
  those have caught up, which over [a narrow link](863-a-replay-over-a-narrow-link.md) can take minutes. The SDK does not leave a validator that is slow but steady ([journal 103](103-staying-on-the-blocks.md)).
- At 0661b94, seed 84 had 5.1 s without a receipt, with attackers that withhold blocks and drop requests. It did not come back in
  sixteen runs. [Journal 030](030-terms-and-failed-leaders.md) has the likely cause.
- Validators that get no processor for seconds at a time still gave no receipt for up to 9 s, though a quorum was up
  ([journal 038](038-starvation.md)).
- The outside check saw [waits of up to 99 s on a starved machine](promises-history.md#the-runs) ([O8](907-a-burst-on-a-starved-host.md)). They come back on one core, and the simulator shows them.
- While timeouts are backed off, one Byzantine leader can hold a transfer for a turn of four seconds and two round trips, or longer where [honest turns have needed more](../docs/internals/protocol.md#timeouts), and it takes up to
  five views that commit to undo that. A network that needs longer turns gets them slowly: they grow by half each time that leaders with a third of the
  stake have run out of time, which with 150 equal seats takes over three minutes ([journal 080](080-a-ceiling-on-a-turn.md)).
- While every validator is congested, a client that its own validator censors waits three seconds before it moves. If that validator serves other clients of
  the same process, it can hold several for up to twelve ([journal 087](087-overload-in-the-sdk.md)).
- Forwarding is not paced by the link. Where links are the limit, an overload clears at about a third of what they could carry.
- An overload falls on the heaviest clients. Lighter ones pass them, so the longest latency is above what first come, first served would give.
  The largest can wait about as long as the overload lasts ([journal 087](087-overload-in-the-sdk.md#why-the-largest-clients-wait-so-long)).
- While transfers queue, reads are rate-limited. A client that reads more than its share waits about as long as the transfers' backlog lasts.
  One client's flood of transfers starts the limit at its node.
- A cache far smaller than the state clears a backlog slowly. With a million accounts in 4 MiB, two overloads at f9c6ab4 had maximum latencies of 20 and 22 s, and two at 5024b9a had 28 and 31 s.
  The other five at 5024b9a had 3 to 15 s.
- The bounds on memory beyond the cache are [a leader's courtesy](../docs/internals/state.md#reading-pages), and no rule.
- Reads are proved on the thread that executes, between blocks. A connection may have 256 waiting. A credential may open many connections.
- The index of statements uses a library that runs in the node's process. The node checks for [the damage](641-a-bad-bit-in-a-manifest.md) and [the stray folders](832-a-stray-folder-in-the-index.md) that are known to make it panic.
- A restarted node answers no read until one more block commits, so it needs a quorum that can vote.
- A syncing node spends a second on each silent peer that it asks, and 8 s on a lost tail of effects. If a bare quorum
  needs that node, commits wait too. One that restarts in a sync can wait [30 s](410-u13-a-resumed-sync-and-a-lost-certificate.md) for a commit that only a dead server knew, and
  Byzantine peers that answer late can [stretch a sync](404-u9-slow-peers-take-the-window.md) of 3 s to 11, or to 125 if they have nearly all the keys. In a sync that has lasted for over sixteen minutes, one can hold a request for [3% of that time](847-a-sync-waited-thirty-seconds-at-most.md).
- If a blocking set has pruned the entries that a node needs, and those who hold them are away for ten seconds, it gives up a sound state
  and syncs it again.
- A page of the log can wait for its own credential's other reads, and [for eight other credentials'](210-a-reader-for-each-credential.md) that act together.
- A bare quorum that is short of processors can crawl. One such run settled a tenth of its load for 4 s; the cause was
  not found.

## At 26a08bb

One run each of `bench/liars/run`, on 16 cores of a 32-core Xeon with IFMA. All passed. The order was fixed beforehand, and time ran out before the other 14 lies.
[The two failures on eight cores](#at-5024b9a) were not run on eight again.

| Lie | p50, ms | Maximum latency, ms | Most memory, MiB |
|---|---|---|---|
| `long-chain` | 29 | 1,170 | 157 |
| `amplify` | 99 | 1,230 | 179 |
| `stuff` | 35 | 327 | 399 |
| `whisper` | 26 | 87 | 129 |
| `crowd` | 177 | 881 | 379 |
| `withhold` | 28 | 1,682 | 136 |
| `corrupt-chunks` | 25 | 79 | 131 |
| `stale-keys` | 33 | 1,458 | 145 |
| `flood` | 27 | 84 | 128 |
| `answer-and-vanish` | 26 | 1,643 | 127 |
| `hide-commits` | 45 | 1,705 | 143 |
| `equivocate` | 24 | 204 | 123 |
| `slow` | 147 | 1,459 | 147 |

## At f9c6ab4

On a 32-core Xeon with IFMA whose other cores were busy. Each run had eight cores, or four with `--overload`. The seeds were chosen beforehand, and each was run once.

| Check | Result |
|---|---|
| The audit | Seeds 28091, 28732 and 28887 passed: 192,000 transfers, through 19 kills, 7 pauses, 9 cuts, 4 wipes, 6 restores, 9 handovers and 3 attacks |
| With `--settlement` | Seeds 26040, 26057, 26284, 26313, 26354, 26565, 26598, 26839, 26938 and 26987 passed: a million entries and 15,000 certificates, through 52 kills, 8 wipes, 42 handovers, all 27 lies and all seven rude clients |
| With `--overload` | Seeds 26112 and 28478 passed: 896,000 transfers and 4 handovers |
| With `--rekeying` | Seed 961 passed, with 1 wipe and 5 handovers. The maximum latency was 2.9 s, so [the waits of 16 to 18 s](105-attacking-keys-rules-and-onboarding.md#rekeying-on-real-processes) on an overloaded machine did not recur |

The longest silence between faults was 2.1 s. The maximum latency was 7.1 s, and 22 s with `--overload`.

## Each lie at f9c6ab4

One run each of `bench/liars/run`, on 16 cores of a 32-core Xeon with IFMA, while the other cores did other work. All passed.
That does not undo [the two failures on eight cores](#at-5024b9a): nothing was changed to mend them, and they were not run on eight again.

| Lie | p50, ms | Maximum latency, ms | Most memory, MiB |
|---|---|---|---|
| `long-chain` | 46 | 1,515 | 153 |
| `amplify` | 102 | 1,265 | 175 |
| `stuff` | 46 | 954 | 450 |
| `whisper` | 29 | 85 | 136 |
| `crowd` | 325 | 1,977 | 463 |
| `stuff+censor` | 46 | 759 | 332 |
| `slow+censor` | 158 | 1,433 | 149 |
| `equivocate` | 28 | 176 | 128 |
| `withhold` | 39 | 1,552 | 145 |
| `censor` | 32 | 639 | 148 |
| `forge-reads` | 28 | 180 | 121 |
| `corrupt-chunks` | 30 | 118 | 124 |
| `stale-keys` | 42 | 1,514 | 141 |
| `slow` | 157 | 1,865 | 144 |
| `bad-stripes` | 33 | 899 | 145 |
| `bad-requests` | 29 | 169 | 128 |
| `wrong-statements` | 29 | 1,230 | 145 |
| `wrong-times` | 34 | 812 | 148 |
| `silent-relay` | 123 | 505 | 148 |
| `spoil-votes` | 30 | 140 | 132 |
| `rogue-keys` | 26 | 70 | 125 |
| `answer-and-vanish` | 29 | 1,593 | 125 |
| `flood` | 35 | 182 | 126 |
| `drop-requests` | 29 | 1,558 | 124 |
| `early-blocks` | 28 | 164 | 130 |
| `late-qc` | 131 | 1,298 | 157 |
| `false-confirmations` | 38 | 135 | 136 |
| `hide-commits` | 53 | 1,493 | 148 |
| `false-age` | 29 | 101 | 125 |

## At 5024b9a

On a 32-core Xeon with IFMA, whose load average was about 110. Each run had eight cores, or four with `--overload`. The seeds were chosen beforehand, and each was run once.

| Check | Result |
|---|---|
| The audit | Seeds 27100, 27108, 27170, 27285, 27357 and 27758 passed: 384,000 transfers, through 36 kills, 7 pauses, 13 cuts, 8 wipes, 8 restores, 27 handovers and 8 attacks |
| With `--settlement` | Seeds 26040, 26057, 26284, 26313, 26354, 26565, 26598, 26839, 26938 and 26987 passed: a million entries and 17,000 certificates, through 52 kills, 8 wipes, 43 handovers, all 27 lies and all seven rude clients |
| With `--overload` | Seeds 26101 to 26103, 26111 to 26113 and 27298 passed: 3.1 million transfers and 25 handovers |
| With `--rekeying` | Seeds 961 and 27614 passed, with 3 wipes and 9 handovers |

The longest silence between faults was 1.5 s. The maximum latency was 6.2 s, and 31 s with `--overload`.

**Two runs of `bench/liars/run` failed** its limit of 5 s, on eight cores. The lab's checker found no violation. The series stopped there, so `slow+censor` and 22 lies were not run.

| Lie | p50, ms | Maximum latency, ms | Most memory, MiB |
|---|---|---|---|
| `long-chain` | 86 | 1,688 | 156 |
| `amplify` | 166 | 1,953 | 170 |
| `stuff` | 134 | 3,420 | 451 |
| `whisper` | 76 | 343 | 132 |
| `stuff+censor` | 163 | **6,412: failed** | 414 |
| `crowd` | 1,884 | **16,407: failed** | 704 |

As a control, b662b0e ran each of the two three times on the same cores. `crowd` failed all three, with 14.8, 14.8 and 13.4 s. `stuff+censor` had 3.7, 6.5 and 3.4 s, and so failed once.
So neither failure came with the changes since b662b0e.

- Under `crowd`, the validators and the load used about 7.6 of the 8 cores, and the seven attackers took 132 of 232 processor-seconds. Less settled than was offered, and validators timed out.
- Under `stuff+censor` they used about 6.7 cores, and no view timed out in the first 12 s. From 3.3 to 6.4 s only a trickle settled. The 126 transfers that took over 5 s were due between 3.3 and 5.0 s, and 123 of them had one retry.
  The likely cause is censors in a row with terms of 1.4 s, and then the SDK's longest timeout, 3 s, at an attacker whose forwarded requests queue behind its own stuffing. That is inferred, and was not traced.

## At b662b0e

The audit's 27 runs were on a 32-core EPYC with IFMA. Each had eight cores to itself, or four with `--overload`. The lies had 16.

| Check | Result |
|---|---|
| The audit | Seeds 26001 to 26008 passed: 513,000 transfers, through 54 kills, 15 pauses, 8 cuts, 13 wipes, 18 restores, 40 handovers and 11 attacks |
| With `--settlement` | Seeds 26040, 26057, 26284, 26313, 26354, 26565, 26598, 26839, 26938 and 26987 passed: a million entries and 15,000 certificates, through 52 kills, 8 wipes, 43 handovers, all 27 lies and all seven rude clients |
| With `--overload` | Seeds 26101 to 26103 and 26111 to 26113 passed: 2.7 million transfers and 17 handovers. The last three were added for their large states |
| With `--rekeying` | Seeds 961, 963 and 964 passed, with 7 wipes and 18 handovers. The maximum latency was 3.9 s, so [the waits of 16 to 18 s](105-attacking-keys-rules-and-onboarding.md#rekeying-on-real-processes) on an overloaded machine did not recur |
| `bench/liars/run` | All 27 lies passed, in one run each, with a maximum latency of 2.0 s against a limit of 5. So did `slow+censor` and `stuff+censor`, with 2.0 and 3.6 s. [The next section](#each-lie-at-b662b0e) has each figure |

The longest silence between faults was 1.2 s. The maximum latency was 6.6 s, and 35 s with `--overload`. Two changes of committee were still waiting when their runs ended.
With a million accounts in 4 MiB, two overloads had maximum latencies of 24 and 35 s. The other four had 2 to 13 s.

## Each lie at b662b0e

One run each of `bench/liars/run`, on 16 cores of a 32-core EPYC with IFMA, while the other cores did other work. All passed.

| Lie | p50, ms | Maximum latency, ms | Most memory, MiB |
|---|---|---|---|
| `long-chain` | 27 | 1,623 | 142 |
| `amplify` | 126 | 1,947 | 174 |
| `stuff` | 44 | 606 | 434 |
| `whisper` | 31 | 92 | 125 |
| `crowd` | 315 | 1,997 | 496 |
| `equivocate` | 26 | 136 | 124 |
| `withhold` | 26 | 1,664 | 136 |
| `censor` | 34 | 616 | 146 |
| `forge-reads` | 28 | 136 | 125 |
| `corrupt-chunks` | 29 | 159 | 133 |
| `stale-keys` | 66 | 1,646 | 146 |
| `slow` | 175 | 1,950 | 152 |
| `slow+censor` | 186 | 2,002 | 151 |
| `bad-stripes` | 39 | 993 | 149 |
| `bad-requests` | 28 | 117 | 126 |
| `wrong-statements` | 32 | 996 | 149 |
| `wrong-times` | 30 | 974 | 148 |
| `silent-relay` | 163 | 488 | 140 |
| `spoil-votes` | 28 | 177 | 132 |
| `rogue-keys` | 27 | 69 | 128 |
| `answer-and-vanish` | 29 | 1,553 | 128 |
| `flood` | 33 | 114 | 134 |
| `drop-requests` | 29 | 1,553 | 130 |
| `early-blocks` | 31 | 105 | 123 |
| `late-qc` | 149 | 1,998 | 146 |
| `false-confirmations` | 38 | 151 | 137 |
| `hide-commits` | 64 | 1,546 | 144 |
| `false-age` | 29 | 120 | 125 |
| `stuff+censor` | 131 | 3,582 | 454 |

Under `whisper` and `rogue-keys` the attackers miss the roll call, so the leave waited, as the rules demand. Seven attackers were evicted under `equivocate`, six under
`long-chain`, five under `bad-stripes` and two under `wrong-times`. The memory is that of the largest process, which may be an attacker's.

## At 692ff42

| Check | Result |
|---|---|
| The audit | Seeds 1, 5, 6, 7, 17, 84, 16509 and 59449 passed: 513,000 transfers, through 45 kills, 18 pauses, 12 cuts, 10 wipes, 14 restores, 39 handovers and 11 attacks |
| The audit with `--settlement` | Seeds 209, 210, 253, 294, 313, 320, 352, 415, 419, 480, 570 and 628 passed: 1.1 million entries and 17,000 certificates, through 80 kills, 23 wipes, 48 handovers, all 27 lies and all seven rude clients |
| The audit with `--overload` | Seeds 951 to 954 passed: 1.8 million transfers and 13 handovers |
| `bench/liars/run` | `long-chain`, `amplify`, `whisper`, `stuff`, `crowd` and `equivocate` passed, one run each; the maximum latency was 1.3 s. The others ran only within the audit |

The longest silence between faults was 1.3 s. The maximum latency was 6.5 s, and 16 s with `--overload`.

With short terms, five attackers among twenty that never handed over held a transfer for 2.3 s at any seats or with four in a row, and for 3.2 s with five in a row.
At 756ea0e, when all terms were long, those figures were 6.0, 6.0 and 7.9 s.

Two limits have since left the page.

- Four starved validators left transfers without a receipt or a reason. [Journal 087](087-overload-in-the-sdk.md#calls-that-expired-without-a-reason) found that nothing had been dropped,
  and mended the reasons. At b662b0e, one run of four validators and their clients on two cores, offered 50,000 a second for 8 s, settled all 499,000 transfers.
- A node took peers that were only behind for peers that had pruned its entries. It now tells them apart.

## Up to 2dbfa29

"Final" means as of that commit.

All ran at ed5158b, but for the last two rows. The final code is 2dbfa29, which only rearranges how balances are proved.

| Check | Result |
|---|---|
| The audit, on four cores | Seeds 1601 to 1640 and 1701 to 1715 passed: 3,525,568 transfers, 702,999 reads and 681,605 probes, through 322 kills, 104 pauses, 90 cuts, 86 wipes, 61 restores, 228 handovers and 57 lies |
| With `--overload`: the seeds that once failed | 957, 958, 959, 965 and 968 passed, unchanged. Their maximum latencies were 30 to 34 s |
| With `--overload`: new seeds | 1651 to 1686, 1751 to 1758 and 1771 to 1777 passed. All 56 overloads had 25,090,668 transfers and 228 handovers |
| `bench/liars/run`, on eight cores | All 23 passed; the maximum latency was 2.7 s |
| `pause-under-backlog.csv`, on eight cores | 3 of 3 passed; the maximum latencies were 15.9, 19.2 and 9.2 s, against 7.6, 9.2 and 14.8 at 756ea0e |
| Eight clients that read once a second, in a retry storm | They waited 0.37 s at the median and 0.70 at most, and the storm's own reads 6.2 and 13. With a validator paused, 2 of 240 took over a second, and 2.8 at most |
| [The simulator](../docs/internals/simulator.md), with toy signatures | Seeds 360,000 to 369,999 passed |
| Planted bugs | All 102 were caught |
| The audit at 2dbfa29, run by the code's authors | Seeds 1801 to 1804 passed, and 1851 to 1854 with `--overload` |
| `make test`, on the final code | Passed |

**The slowest `pause-under-backlog.csv`** settled under 6,300 a second for six seconds before any fault, while its load ran up to 3.9 s late. That is how
[memory that a virtual machine has given back](047-rationing-a-storm.md#what-failed) shows, but its page faults were not sampled.
A million accounts in a cache of 20 MiB were last audited at 756ea0e ([journal 020](020-the-audit.md#the-sixth-check)).

**Real power loss**, at f72196d: 30 validators on ten machines in one site, at 5,000 transfers
a second and with a state eight times the cache, while 4 join, 4 leave and one is dead. Unsynced writes were dropped on one machine, and then
four times on all at once, each time in an open roll call. The last came in a burst of 40,000 a second with a storm. The lab's checker found no
violation in 652,630 entries and 29 handovers, and every transfer got its receipt. The longest gap was 4.8 s. The maximum latency, 33.5 s, was in the
burst. The same ended likewise with losses just after a close at 9db1fb5, with 72 validators at 6d16e04, and in three sites at 9049e14.
