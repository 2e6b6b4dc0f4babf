# 009. Checking handover and restart, for progress as well as safety

**Problem.** The handover and restart rules had only been argued. Two changes made them harder: results are written
lazily, and a node that is far behind replays certified entries, never blocks.

**Method.** Four models in `spec/handover`, searched exhaustively with `stateright`. Its `eventually` is unreliable
where paths meet or loop, and ours do both, so progress is an invariant. A move is *fair* if it needs nothing from a
liar, a faulty validator or a message that nobody resends. Every unsettled state must have a fair move, and every fair
move must raise a measure. So from every reachable state, once faults stop, every fair run settles.

| Model | Bounds (four equal seats) | States | Weakenings, all caught |
|---|---|---|---|
| `roll_call` | a liar, a leaver, a newcomer; restarts | 3,188 | 6 |
| `keys` | one member; four epochs of faults, two to recover; any restores, one loss of all keys | 445,465 | 7 |
| `closing` | one block; any power losses; a liar, and one seat changes | 79,088 | 12 |
| | the same, and every honest seat changes | 774,294 | |
| | no liar; one validator restores old data, loses its key or falls silent | 6,170,928 | |
| `restart` | a liar; three views of faults, three to recover; any restarts and early timeouts | 594,128 | 6 |

With the corrections below, all hold. `spec/check` takes two minutes on two cores, build and `ordering.py` included.

**Corrections to the design.** Each was suspected by argument; the named weakening shows the failure.

1. The commit certificate is synced with the results. Otherwise a validator restarts knowing that the epoch closed,
   with nothing to show for it, and the rest are a vote short (`CertificateNotSynced`).
2. A request for entries carries its certificate, and the server commits on it. Otherwise the certificate's only
   holder waits for entries that no one knows to be committed (`BareRequest`).
3. After the close a validator cannot merely resend its signature. It serves entries and challenges (`OnlyResend`),
   and once its key is erased it hands the checkpoint to anyone still in the old epoch (`KeepCheckpoint`).
4. An answer is stored with its key, not with the data. Otherwise replaying a roll call replaces a key that is then
   seated (`AnswerKeptWithData`).
5. On recording the checkpoint that seats epoch n, erase every key offered for an epoch up to n, except the named one.
   The earlier wording leaves an unseated key behind when a checkpoint is skipped (`EraseTooFew`). Erasing all but the
   named key destroys one just offered (`EraseAllOthers`).
6. Whoever holds an answer submits it. Otherwise one that its author does not resend keeps its holders from ever saying
   `close` (`AnswerNotForwarded`).
7. Journal 008 says that the challenge protects an operator who restores a whole machine, unless there are liars. It
   does not, even with none: a validator one view ahead of the rest comes back, finds them, and signs in that view
   again. If it led the view, that is evidence against it (`OldRecord, with no liar`). Only deleting the key is safe.

Both syncs are needed. Without the one before signing the checkpoint, or the one before voting in the new epoch, a
committed transfer is left on no dependable disk (`SignBeforeSync`, `VoteBeforeSync`).

**By argument only.**
- A vote must sign the id and height of the block that it commits, or a liar chooses the root that a lagging node
  adopts. They stay out of the checkpoint, since several blocks can commit one close.
- Replay sees no empty blocks, so they must leave the state root and the effects hash as they were.
- Timing out at once on a late ping escapes the back-off. The ping's deadline must grow with it.
- Only a checkpoint's signers are sure to hold its entries, and they may all be leavers. Until the new committee holds
  the history, progress needs the old committee's fault bound too. The models assume both.

**Wrong guess.** `EraseTooFew` was expected to stall, and at first was not caught at all: the next roll call sweeps
the stray key away, and the progress check allows for that roll call. The model gained a safety promise, that no spent
key survives an erasing, which does catch it.

**Left out.** The models are checked apart, and nothing proves that they compose. They have no uneven stakes, clocks,
governors, evictions, state copy, client Trust, or grouping of entries by time. In `closing`, ordering is one step
and a vote in the new epoch also stands for "I hold the history". In `restart`, settling means reaching a common view,
whoever leads it. The simulator has to cover the rest, on the real code.
