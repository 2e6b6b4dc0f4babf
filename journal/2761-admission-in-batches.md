# 2761. Admission in batches

## The problem

A node paid about 3.5 µs on its ordering thread for each of its own clients' requests, and no function had a tenth of that. Each request passed three fair queues of two or three levels, was judged three times, was encoded there
for the leader, and got a proof and a reply of its own. The target was 0.3 µs, and 800,000 a second at one entry node.

## What we did

| Step | Before | Now |
|---|---|---|
| The API | A copy, a charge and two locks of the credential for each request | One buffer and one charge for a message |
| The first two queues | Each request took turns | A message does |
| All three queues | Always searched | Passed while all that waits can be served, as Linux passes an empty queueing discipline |
| The pool | A hash table of whole records | Pages in the order of arrival, and a small index |
| Encoding for the leader | On the ordering thread | On a worker, above 256 requests |
| Receipts | A proof for each on a worker, a reply for each, and runs put together again by the stream | The API's threads get a commit's entries once, and prove and encode one run for each stream |
| Signature jobs | Two | As many as the placed rate needs, up to 16 |

Each request keeps an id and an answer of its own. One that is not plainly eligible leaves its batch and goes the old way alone. So resends, refusals and a node that is behind work as they did.

**One pool record and one reply for each message lost on paper.** Senders that share a connection must take turns, a resend must find its twin, and the leader groups requests by client across messages. A reply for each message
would then have broken the runs that share a proof.

**Shared buffers needed a bound.** A request holds one unit of credit and could keep its whole message in memory. So what is left of a batch after refusals is copied, and so is whatever stays in the pool for a second.

## What it gains

A quiet 32-core EPYC without IFMA. Three runs of four seconds each, alternately with 0bdf1a50. Figures are a thread's µs for each settled transfer, in the mean validator. One of four takes in a quarter of them.

| Load | Ordering thread, before | After | API, before | After |
|---|---|---|---|---|
| One validator, in bulk | 5.5, 5.5, 5.7 | 3.9, 3.9, 4.3 | 4.2, 4.6, 4.6 | 2.8, 2.7, 2.7 |
| Four, in bulk | 1.67, 1.65, 1.67 | 1.38, 1.17, 1.31 | 1.04, 1.00, 1.01 | 0.74, 0.69, 0.72 |
| Four, 2,000 clients | 2.29, 1.98, 2.26 | 1.59, 1.51, 1.58 | 4.65, 3.98, 4.48 | 4.32, 4.16, 4.44 |

So an entry node's ordering thread saves about 1.5 µs for each of its own requests in bulk, and 2.7 with 2,000 clients. The steps were not timed one by one.
At 300 a second, p50 went from 23, 22 and 23 ms to 22, 22 and 24, and p99 from 32, 29 and 32 to 30, 30 and 31. Peak memory fell by about a twentieth.

## The roofline now

- **Four validators on that machine are held by signatures.** Workers take 15 of a validator's 21 µs, and the ordering thread is a third busy. The settled rate did not change.
- **An entry node still pays 1.5 to 2 µs of serial time for a request,** by a profile on a busy machine. That would allow about 500,000 a second, but no run has shown it. Two thirds are misses in the caches: five look-ups in the pool's index, and two judgements
  of the sender's window. Reaching 0.3 means that the ordering thread never touches a request. The pool and a copy of the directory would move to threads of their own, divided by sender.
- **An overloaded entry node gains little.** With the present rule for jobs, one validator was offered 700,000 a second on a machine with ten runnable threads for each core. It settled 139,000 and 115,000, with 6.1 and 4.9 µs on its
  ordering thread and 377 and 325 MiB. The old node settled 128,000, with 6.1 µs and 246 MiB, in one run. Senders then take turns, so the pool's pages are read out of order, and its look-ups took half of the thread. That rule has not run on a quiet machine.
- **The leader's part for forwarded requests is unchanged.** It is mostly one judgement for each.
- The cache of verified signatures holds 50,000 to 100,000. An entry node with more than that in flight checks each twice. We did not measure that.

## Wrong guesses

- **That the ordering thread was what held one entry node.** Without IFMA it was 60% busy at 108,000 a second, with 28 cores idle: two jobs of signatures at a time can do no more.
  Our first rule gave a job for each 16,384 of the window, and so stayed at two, at 115,000. The figures above have that rule. The present one gives a job for each 6,144 that were placed.
- **That hash tables would be quick enough.** With 260,000 requests held, the pool's took half of what was left of admission, and the table of waiting calls a quarter of the API. Both are now in the order of arrival.
