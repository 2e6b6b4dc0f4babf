# 2925. Testing the gateway's reading side

A tester who had not written them tried [series of seals](2800-what-shorter-seals-show.md), [pruning and shedding](2801-a-gateway-that-stays-bounded.md), and [events from memory](2802-events-from-memory.md).

## What held

One bank had a gateway on a folder, and the other had two on one PostgreSQL. They paid, accepted and returned in ISO 20022 for 50 s, twice. The second run pruned events after 3 s.
Each fault came just after a gateway had given something out: 20 kills, 8 pauses of 4 s and 6 crashes of the database in all. Readers changed their site and their page size at each call.

| Check | Result |
|---|---|
| 5,668 events, and 3,894 messages in two parts of each inbox, against a new gateway's | Equal, as they were read and when read again |
| Webhooks in batches of 7 | Every event came, in order, and a repeat had the same id and content |
| Open holds, whole and in pages of 7, and a late answer and return | Right, also when pruned |
| A camt.053 of 5.8 MB whose database crashed after it had begun | The connection was cut, and the client saw that |
| Ten odd texts of up to 4,096 bytes, sealed by a gateway | The other gateway and the command gave each back, and a third bank's key opened none. The same for six in Python and Java |

That no key or nonce is used twice, and that a grouped read of PostgreSQL joins no statement that has begun, were checked by reading.

## What did not

[I901](bugs/I901-a-failed-commit-passed-for-a-stored-one.md) and [I902](bugs/I902-pruning-stopped-readers-at-a-gap.md) are fixed. [I904](bugs/I904-the-first-second-of-an-overload.md) is open.

Two more were found by reading. Both are changed, but neither was reproduced or has a test.

- If one feed had passed a gap that another had not reached, memory could begin before the gap's end, and its readers would not have been told. That needed a start with a new caller just before a gap. The copier now keeps such a gap until every feed has passed it.
- The store's horizon told the client how far the log had come, and memory's did not. So a gateway that started behind its store might have given a balance older than an event. A test with a stale node got 503 for the event itself, with the change and without.
