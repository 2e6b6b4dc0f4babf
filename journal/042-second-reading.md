# 042. A second reading, and how often liars lead in a row

**Problem.** Several changes to tests, and two fixes from [the fourth check](020-the-audit.md), had been seen only by their
authors. Five gaps were known and open.

## The verdicts

| Change | Why | Seen to fail when |
|---|---|---|
| b8d78f3 | It restores the code and the first flood test. In the deep flood, two new clients are put one step behind the front. That ties with the flood's second request, which wins by its lower number: so they are third and fourth | floods are not recognised |
| `deferral.rs` in 91205a4 | The reference was a start with a large cache, which wrote every page. Such a start now leaves them dirty, so the reference asks for all to be written. The comparison is the same | pending words are not written before a copy |
| `copy.rs` in 91205a4 | The old tests still apply the effects and finish with none. Two new ones finish with effects | the file is not marked as a state; the log is not rebased |
| `rewritten_pages` in 91205a4 | It is drawn apart, so no other draw moves. Half the seeds keep the default, and no seed is kept as a regression test | |
| 4f8bcb4 | Every new turn lies behind the front, so the flood itself cannot starve. But only the last sender in the queue is looked at | as for b8d78f3 |
| 6d16e04 | The cap grows with the back-off, to 7.6 s, which is above the 6 s that a node's own delay can ask for. So starved validators still get there | the cap is lifted |

**Two limits were found,** by changing those fixes' own tests. Both are now in [SECURITY.md](../SECURITY.md#the-limits).

- Behind 8,000 requests of 1, 2 or 4 clients, another client came 3rd, 5th and 9th. Behind as many of 8 or 16 clients it came last.
  That cannot be told from a general overload, which [goes by age](039-overload-by-age.md) on purpose.
- After a shared stall of 1.5 s, two censors in a row held a transfer for 7.2 s. Each is excused three slow rounds. Taking the first's
  out of the second's was rejected on paper: under starvation every honest leader needs them.

## The gaps

- *The name of `state.trail`.* A random power loss seldom drops one name, and the upkeep that follows a copy syncs the folder anyway.
  The new test takes the worst possible disk at the instant that the copy is reported.
- *A false age.* The lie `false-age` is new. Four such liars take the whole half that goes by age, and an honest peer keeps its turns.
  The script's first drafts showed no such thing, since a leader with idle workers takes whatever comes first, and has no queue to share.
  Storms do not draw the lie, so seeds keep their faults.
- *Turns that are sat out* are counted apart, as `turn_declined`. A leader whose link is down still counts as a timeout.
- *The wire version* is 2. The fixture had been rewritten in place, so it now carries the version's name and is never rewritten.
  A node also used to hang up on another version without a word, and only the caller logs a failure by default. It now says its own first.

## Liars in a row

[The figures](../docs/internals/assurance.md#byzantine-leaders-in-a-row): five liars among twenty pass 5 s in 2 of 100 runs, if they also refuse to hand over.

| Option | |
|---|---|
| Another order of leaders | Whoever leads in five views running might be the five. Not built |
| Terms of 500 ms (`--term-ms 500`) | Five prompt censors in a row: 3.4 s, from 5.9. Five that never hand over: 6.3 s, from 7.9. So it is no cure, and [costs every term](030-terms-and-failed-leaders.md) |
| Timing out a leader that leaves one's requests out | [Rejected before](037-slow-leaders.md): an honest leader does that too |
| **State the limit** | Chosen |
