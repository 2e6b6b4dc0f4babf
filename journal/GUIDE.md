# The ten entries that matter most

Read these in order to learn why Epochal has its shape. Their figures are of their own day; [the documents](../docs/README.md) have today's, and [the index](README.md) says what revised each entry.

## The design

1. **[001. The main job](001-main-job.md).** Payment schemes suffer more from outages than from load. So the number to improve is the p99 in the worst ten seconds of a run with a handover.
   The first choice, a p99 over the whole run, would have hidden a total freeze of over a second.
2. **[002. The ordering core](002-ordering.md).** No existing engine fitted: we needed stake weights, linear votes, a small certificate and a closing checkpoint. So Epochal has its own, in which a leader keeps a window of blocks in flight.
   A model found two forks in the first draft.
3. **[006. The handover](006-handover.md).** Newcomers that are seated before they can vote use up the margin for faults. So they sync first, and only those that answer a roll call on the log get a seat.
   The entry also lists how other systems' changes of committee have failed.
4. **[011. State sync](011-copy.md).** A snapshot of a busy state soon becomes a second copy of it. So servers keep none, and send only the pages that differ. An empty, old or damaged disk is then one case.
   Its choice to record no progress was later [overturned](068-a-sync-that-keeps-its-work.md).
5. **[1071. The cosigner](1071-a-cosigner-for-every-validator.md).** A machine that is resumed from a snapshot can vote twice. Some thirty entries narrowed that with waits, and caused six more bugs.
   This one shows why no wait can work, and gives half of each voting key to a second machine. It also shows which attack no protocol can prevent.
6. **[060. Credit](060-credit.md).** Refusing a call cost a node nearly as much as taking it, so clients that ignored refusals cut throughput by half or more.
   A node now reads only the calls that it has room for, and an overload waits with the clients.
7. **[1380. The gateway](1380-one-key-one-request.md).** One idempotency key, given at two hosts, paid twice. Gateways now sign under their shared store's lock, and send only what it has committed.
   Six other designs lost, and the entry says why.

## How we know that it works

8. **[018. The simulator](018-simulator.md).** The code that ships runs under faults from one seed. A passing seed means little unless it could have failed, so each rule is also broken on purpose, and some test must notice.
9. **[1010. Serving a newcomer faster](1010-serve-a-newcomer-faster.md).** A defence against a rare attack slowed the log for any newcomer that lagged. It made an ordinary handover twenty times slower, and went unseen because nobody had run the main job.
   The defence was deleted, and [a small model of that job](1011-a-guard-on-the-main-job.md) now runs with the tests.
10. **[1341. One mechanism for long timeouts](1341-one-rule-for-long-timeouts.md).** Four mechanisms had each come to patch another. The entry seeks one rule in their place, and records the simpler rules that failed.

Entries 1071, 1010 and 1341 teach the same lesson: when a mechanism needs a second fix, ask whether it is the right mechanism.
