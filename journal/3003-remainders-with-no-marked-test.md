# 3003. More remainders that have no marked test

Builders, testers and the runs on many machines left these. Each lacks the marked test and the row that an open bug should have, so none is counted in the known issues. None is known to pay twice or to lose an entry.

| Where | What | More |
|---|---|---|
| Liars | With a quarter of the stake lying in many ways, transfers among 150 real validators waited for up to 38 s | [3002](3002-following-the-bottleneck-on-many-machines.md#the-misses) |
| Newcomers | At 200,000 a second none caught up while the load lasted | 3002 |
| Complaints | A validator that cannot keep up never objects alone, so a leader can leave out its requests for a whole term. **This weakens a promise** | 3030 |
| The leader | One that is 20 times slower cost 566 to 779 ms in one simulation, where it had cost 538 to 608. Another did not show it | 3020, 3030 |
| The SDK | When an entry node is paused near the network's limit, waits can pass 2 s. Real processes showed up to 9 s before S1052's fix, and have not been run since | 3090 |
| `join` | It exits within seconds if an inviter does not answer, whatever its `--timeout`. That failed two runs of `bench/day` on a crowded machine | 3150 |
| The scheme | A day's end is not in `/v1/events`. A queued pacs.009 that expires or is cancelled sends no message | 3150, 3110 |
| The gateway | A search can miss a transfer if its store is restored and refilled between two of its reads, by reading. One run of `bench/gateway` failed for an unknown reason | 3110 |
| `bank` | A fresh home has no record of revocations, so it could list a revoked credential again. A foreign `node.json` repoints a gateway's first endpoint | 3170 |
| The archive | Its two first segments moved at 14 MB/s or less on a crowded machine, where a mock took 139 to 228 in another test | 3070 |
| The gateway | After a crash of PostgreSQL, a page of events could get 503 until the lost ones were copied again. It now waits for up to 5 s. The test of two gateways on one database had failed for that once, and for an unread reason in one of eight reruns. It then passed 12 of 12, which is thin evidence | |
| Tests | Nine scenarios of `sdk/faults/test_import.py` failed at a load average over 400: five because a close had not changed the protocol version, two more probably so, and two on the outbox's lock. They passed on a quieter machine, and were not traced | |
