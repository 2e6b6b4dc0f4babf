# 1430. A gateway learns from the ledger what its store forgot

**Problem.** [1380](1380-one-key-one-request.md) left it that a store which goes back pays a repeated key again. Callers are told to repeat whatever is in doubt, and after a crash that loses a disk, much is.
In `bench/day --restore --seed 2`, with eleven restores in 150 s, 16 of 707 keys were carried out twice.

The ledger does show that something is missing: it has used sequences above the store's counter. It does not show whether a gateway signed them, or the command, which a bank needs for netting and exchanges under the same client.

| Option | Why not |
|---|---|
| Stop until an operator decides | Each use of the command would stop the bank's payments. And the operator could only say "go on", after which the forgotten keys pay again |
| Mark a gateway's requests, in the deadline or the signature's nonce, and stop only for those | The second objection stands. A deadline is the caller's, and a hardware module chooses its own nonce |
| Search the events by reference before each order | A refusal has no event, so it could be paid later. And payments would wait for a node that keeps statements |
| **Read each request that the store did not sign, and look there before signing** | Chosen |

Only the last was built. Its rule is that the counter never passes a sequence without knowing what got it. It costs one more key in the read that each order already makes; that was not timed, and neither was the recovery of a large store.
New orders go on by themselves, and only one that resembles a stray is held up.

- A default reference follows from the key, so such an order simply gets its first outcome, a refusal included.
- With the caller's own reference, or a return, the log cannot tell a repetition from a second order just like it. To adopt the outcome could report as paid what never was. So the caller gets 409, and decides.
- A gap below the highest used sequence is voided, or a forgotten request could fill it later.
- A running gateway asks the ledger again when the counter is below what it has itself given out, when PostgreSQL's start time changes, or when a sequence was taken. The first alone misses what only the other site had signed.

**A wrong first version** recorded only those answers to a hold that were carried out, and only the first stray of each trace. The day found refused acceptances that were signed again.
And a payment that was refused and then paid under a new key would have been named as refused, which invites a third attempt.

**Events had two faults of the same kind.** The copier noticed a loss only at its next commit, so after a failover an idle gateway said that there were no more events, and searches found nothing. It now reads the store's last cursor in each round.
And each feed was numbered as it came, so a store that was built again gave two clients' events other cursors, and a reader would skip some. The feeds are now merged in the order of the log.

## What is left

**G30.** A forgotten request above the highest used sequence leaves no sign. Two cures were weighed, and both tax every restart, since a gateway cannot tell one from a restore. It could void as many sequences as may be in flight, which is thousands.
Or each request could have a short deadline, which a starting gateway waits out.

A client that callers come to reach later has its old events numbered after the others. A store that is built again cannot know that, so its cursors differ, and it does not notice an old one. A cursor that named its event's id would.
