# 1000. Subsystems between the replica and its parts

**Problem.** [074](074-parts-that-own-their-state.md) made parts with private state and one router. The router then grew from 1,766 lines to
2,541, with 40 fields and 155 methods, and `EpochState` opened 17 more fields to all of them. Its header said that the parts decide, but the order
of a header's checks, whom to believe about a checkpoint and when to replay were decided there, and ran only in whole replicas. The way that requests
reach a leader and the pacemaker are both to be redesigned, and neither had an edge: `timing` and `view_timer` were touched in every section of the file.

**Options.** Only the last was built.

| Option | Verdict |
|---|---|
| Spread `impl Replica` over files | It is what 074 undid. Any method can still write any field |
| One struct of shared state (context, safety, peers, outbox), lent whole and mutable to every subsystem | Short signatures, but every subsystem could then sign, or move the clock |
| Subsystems that only return effects, with no `Outbox` | The order of actions changes, and jobs draw from the generator as they are made, so the digests could not show that the move was faithful |
| **Subsystems with private state, which borrow what each method needs** | The compiler keeps the edges, and the actions stay the same |

**Choice.** There are seven: `Requests`, `Orderer`, `Pacemaker`, `Reconfiguration`, `TrustKeeper`, `CatchUp` and `Serving`. A folder exports its
subsystem and no longer its parts.

The hard case was the orderer. A certificate can come inside almost any message, and it can end a term, which empties the leader's queue, or prove an
equivocation, which makes a request. The first idea was to return those as the method's value. That loses them when the method fails, and a
block with a false signature can carry a true QC. So the orderer's methods take an `Env`, which holds what they borrow and collects `Outcome`s. The
replica's `order` hands those on whatever the method returned. No outcome emits an action, which is why delaying them to the end of the call changes nothing.

For the same reason the accuser moved into ordering: it was the only thing that made the check of a header reach into the roll call's state.
The pacemaker is the orderer's sibling and not its part, since disks, workers and pings feed it, and reads and fetches take their waits from it.

| | Before | After |
|---|---|---|
| The longest file, in lines | 2,541 | 915 |
| All of `impl Replica` | 2,541 | 1,713, in five files |
| Fields that it can write | 40, and 17 of `EpochState` | 21 |
| Tests of these decisions that build no `Replica` | 0 | 17 |

**What was measured.** The digests of seeds 0 to 2,999 are equal before and after. The first attempt differed in two of them, 352 and 1,633, and so would have
passed on the usual 200. It had swapped a read of the history and the milestone for `close` within one step, which I had taken to be too rare to show. Speed was not measured.

**What is left.** There is more code than before, since each edge costs a signature and a comment. `Replica` is still 1,700 lines of wiring. It
holds the read gate and the parts that know peers directly, and it lends out three parts whole (`Backfill`, `Handover` and the state's server), because
wrapping them would have added only methods that pass their arguments on. The start's rules are still spread over `Replica` and `Env`.
