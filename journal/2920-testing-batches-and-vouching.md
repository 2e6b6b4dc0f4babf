# 2920. Testing batched admission, the bulk call and vouching

A tester who wrote none of it tried [admission in batches](2761-admission-in-batches.md), [the bulk call](2760-a-bulk-call-in-the-sdk.md) and [N722](bugs/N722-a-stolen-home-reports-in-a-disaster.md)'s fix.

## What broke

- [Q901](bugs/Q901-a-thief-reuses-an-endorsement.md): a thief could move a report's endorsement to a report of his own.
- [Q902](bugs/Q902-a-late-caller-lost-its-receipts.md) and [Q903](bugs/Q903-a-list-was-sent-after-its-deadline.md): `submit_all` went wrong for a caller that was busy at the deadline.
- [Q904](bugs/Q904-an-old-report-could-not-be-replaced.md): a report of format 1 could not be written over.

## What held, on real processes

- **Mixed messages.** Three credentials sent resends, rivals under one sequence, forgeries and malformed bytes while nothing could commit. Each call got one right answer. One that only pays was refused its own client's netted set.
- **Streams that are never read.** Three of them stalled after 15,000 calls in all. The node grew by 3 MiB, a quiet client was served, and the credit came back when they closed.
- **Faults.** `submit_all` and the SDK of 486dc0ef each went through two kills, a pause and a close, and the lab's checker passed them.
- **Disasters.** A promoted standby, a replaced node key and one that waited for its close each kept their seats and were witnesses. So did the survivors of a second disaster. Just after the move to version 4 the operators had to vouch, as documented.
  Reports and a plan of 486dc0ef were checked, signed and adopted, and the network paid again.

One validator with three threads served 100 quiet transfers a second beside the lab's rude clients. Each figure is from one run of five seconds on a busy machine.

| Rude clients | The quiet p99 in ms, 486dc0ef | Now | Most MiB, 486dc0ef | Now |
|---|---|---|---|---|
| One key | 403 | 410 | 147 | 149 |
| Forgeries | 141 | 131 | 35 | 38 |
| The largest requests | 327 | 403 | 73 | 90 |

Thirty seconds of 65,000 resends a second took 141 MiB at most. No longer overload was tried, nor a disaster in mid-handover outside the simulator.

## The tests that had been changed

| Change | Verdict |
|---|---|
| The SDK has no semaphore, and three planted bugs went with it | Sound. Each waiting call belonged to a caller before too. The policy's test still bounds what is in flight |
| A pool test lists two calls in another order | Sound. Both get the same receipt |
| The simulator charges no worker for a receipt's proof | It follows the node. The API's cost was not raised for it, so simulated figures may be a little kind |
| A second proposal no longer fails while the first is unreleased | Sound. A new test shows that it waits instead, and catches the same planted bug |
| The audit takes a signed checkpoint for the record of a first view's proposal | Sound from version 4, and the simulator runs no earlier one. `first_view.rs` tests that a restarted node gives that view up |
| The lab's deployed run lasts 12 s | Sound. Its assertions are the same, and none is of time |
