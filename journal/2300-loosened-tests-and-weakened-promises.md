# 2300. The tests that were loosened, and the promises that were weakened

Between 1b93e7e4 and 02233261 some tests became looser and some promises weaker. A reader who had made none of those changes took each in turn. *Read* means that the verdict rests on reading alone.

## Tests

| Test | Result |
|---|---|
| `repeats_of_a_header…` had 36 MiB of slack | **Restored to 1 MiB.** The flooder now spends its first budget before the count begins. With repeats made to count, it fails: 58 MB are read where 32 are allowed |
| The laggard was 520,000 entries behind | **Restored to under 510,000.** The old test fails, and was wrong: the first certificate that the laggard hears of can be a term old, so it saw itself as under the limit. A term now passes first |
| The seeds' forgers let a true header go ahead | **Restored.** They drop it |
| No run of the lab reached "no promise broken, but" | **Restored,** by a run in which only a change of stake is unmet |
| Honest forwards may be held up | The old check stood for "no vote waits", when a link had one stream. Every run still demands that. To forbid a wait of forwards would forbid [backpressure](1260-streams-and-budgets.md), so it is **restored only for the model of the main job** |
| Z30's successor passes on one round of twenty | Left. The old test was an expected failure that proved nothing. The lobby's unit test demands in its only round that a caller be among the first 50 of 601. Read |
| `a_connection_beyond_the_limit_is_closed` | It was wrong: it demanded that idle connections shut a caller out, against P40. Its two successors demand the limit, the refusal and the metric. Read |
| N3 had become a passing test | **Its expected failure is back,** as a test of K215 |
| S50 had too | It is K218, and is marked |
| `own_close.rs` | It was moved. Its 56 tests are in `rival_checkpoints/`, and the only lines of code that went are renamings. Read |
| Five models | They modelled the throttle, accepted loss and the waits of a start, which are gone. Read |
| `bench/audit` | [1540](1540-one-checker-from-outside.md) names a successor for each check. The three that failed did so through the lab's own fault, [K237](bugs/K237-a-liar-deceived-its-own-index.md). They were not run for this entry |
| The gateway's timers counted a pause | Fixed as [G214](bugs/G214-a-pause-made-a-body-invalid.md). Read |
| Five tests of floods are ignored for their cost | They were at 1b93e7e4 too. They were not run |

**The tests that changed from c4c61ac0 to 02233261** had had no second reader. Each change that removed a line of code was read, a few long ones only in part. None loosens a limit or drops a fault, with one exception.
The tests of a founding profile now demand that one which was never used *stops* once most of its endpoints have gone, where they had demanded that it pays. That is K215.

**The censors' seeds.** [1232](1232-signatures-and-the-mempool.md) does not name its eight, so seeds 0 to 16 were run. With the cache of signatures, seed 10 held a transfer for 6.1 s, and the rest for 2.0 to 4.8.
Without it, on slightly later code, seed 12 held one for 5.1 s, and the rest for 2.5 to 4.6. So the limit of 5 s fails in about one seed of seventeen either way, and the cache stays. That is K20, whose row now begins at 5 s.

**Four files that have lost lines since 02233261,** all read:

| File | Verdict |
|---|---|
| Python's `conftest.py` | As strict. Two helpers moved unchanged |
| `bench/day` | Stricter: it also loses stores, allows no 409, and repeats every order. But its recalls now all have an id, so those without one are left to tests such as that of [I202](bugs/I202-a-recall-confirmed-and-dropped.md) |
| `access.rs` | Stricter. The credential that is tied to no member must now be refused, where a warning was enough |
| The node's `auth.rs` | The deleted test demanded that a bank may call before it is admitted, which was the cause of [E206](bugs/E206-an-application-that-was-never-admitted.md). `revoking.rs` demands the refusal before, and access after |

## Promises

Where a row says that a test exists, it was found and not run for this entry.

| Promise | Result |
|---|---|
| A known limit excuses no promise | The rule is back |
| P4, P6 | "Always" and "exactly" are back. T1 breaks P4. The exception for a recovery checkpoint is as old as 1b93e7e4 |
| P8, P11, P15, P19 | T1, T51, T70, T73 and V74 are open bugs with tests again |
| P11, P53, for N3 | K215, which now names them |
| P2, P24, for U24 | The wording is back. What parity cannot mend is now [K501](bugs/K501-rot-beyond-parity-at-every-holder.md) |
| P16, P18, and absences | The wording of both is back, and S52's test kept its limits. The wait for an absent newcomer, and the price of spare stake, are now [K502](bugs/K502-an-absent-newcomer-holds-up-leaves.md) |
| P30 | It still excepted more than 512 holds. The exception is gone, and is [K503](bugs/K503-over-512-holds-are-due.md) |
| P25, P33, P35, P37, P44, P46, P47, P48, P51, P54 | The wording is back. The outside checker has a check of each, and the stuck node and the first wrong position have tests. N433, O8 and N402 break P25, P37 and P44 |
| P41, P42, P52 | The wording is back. B3, K233, T51 and L403 break them |
| P38, P40, and O31 | O8 and O145 are listed. O31 was fixed, and its test kept its limit. O8's one silent stream still has no test that fails |
| P55 | As strong within its bound. Beyond it, the old way to go on could fork the log |
| P56 | The upgrade from 1b93e7e4 stops the network, which broke the old promise and cannot be undone. The list of promises now says so. It has no marked test |
| An SDK works with later nodes | **Restored.** 02233261's Python SDK passed 100 of its own tests, from six files, against today's nodes under protocol version 2. Java's and Rust's were not run, and `make test` repeats none of it |
| The API, `--json` and metrics only add | 02233261 broke that, and to change back would break it again. Its changelog lacked the change to `limit`, and now has it. The .proto has lost no line since |

Of the limits that 02233261 added, these are open bugs with tests: stolen homes (N401, N402), a validator that is kept behind (K227), a thousand seats (K226), endpoints that go away (K215), a credential that only pays (H142), and the delays of W21 and K20.
The gateway's double payments, the forged timeouts and the blamed digest (K238) are fixed.

The others stay as limits with no marked test. Some are the bound on faults itself: a cosigner that is down or has gone back with its node, a lost quorum, and the custodian of a new network.
Some were never promised: the proof of a return, gathered calls, the beta library, the four addresses, the gaps in the access log, and a close that waits a minute while payments go on.
Three do fall short of the brief. Calls beyond their credit wait unread, as they did at 1b93e7e4. The state of 400 GB is a projection. And the main job was measured with no TLS, and with a worse p99 than at 1b93e7e4.

## A lead: a site that loses its leader and its other collector

The lead was that such a site never gets the view's last QCs. It does miss them, until the view changes and brings them. In three runs with 36 validators, the site lacked a commit for 275, 280 and 25 ms, while the other sites were within a hop of each other.
That breaks no promise. `a_site_whose_leader_and_other_collector_freeze_together_soon_has_every_commit` holds it to 450 ms, which is the limit for a frozen leader.
