# 1070. Modelling the cosigner before building it

**Problem.** A copy of one machine could sign, and timers only guessed whether a copy existed. The cure is a cosigner on a
second machine, with half of each voting key and a compare-and-set copy of the signing record. A first trial had checked its
stamps alone. The design then gained three things that had only been argued: saves that skip the cosigner, a rule for a node
that is one close behind it, and proposals that skip both disks.

**Method.** Three small models in `spec/handover`, and one more question for `spec/ordering.py`. Each takes for granted what
another has shown. All were searched exhaustively within these bounds.

| Model | Bounds | Who goes back | States | Verdict |
|---|---|---|---|---|
| `stamps` | 4 different requests, any replay or stale read, two copies of the node | the node | 702,555 | holds |
| | 5 requests, a restore to anything that it ever held | the cosigner | 843,228 | holds |
| | 4 requests | both | | forks |
| `halves` | 2 epochs, 4 lives, two copies; one key for both epochs or one for each; with and without a digest | the node | up to 859,677 | holds |
| | the same without a digest, and two backups that are restored in any order | the cosigner | up to 2,801,672 | holds |
| `fences` | 2 views, 3 heights, 4 saves, two copies, any restarts of the cosigner | the node | 443,557 | holds |
| `ordering.py -r` | 6 blocks, 4 views; every node is stolen after the close | | 26 s of Z3 | holds |

`stamps` was also run once with one more request, which takes a minute each way. It holds for the node (11.5 million states) and
for the cosigner (12.9 million).

Of the 31 weakenings in the three models, 29 fail as stated, and two are harmless. `ordering.py -r` forks if a node holds its
whole key, if the theft precedes the close, or if a signer forgets the close.

## What was wrong with the draft

Each of these was a fair reading of the draft. They were found by hand while its rules were made exact, and the search then
confirmed each one and its fix. The name is the weakening that shows the trace.

| Weakening | What happens | Rule |
|---|---|---|
| `stamps/ReadBeforeSync` | A starting clone reads a record that is not synced. The cosigner loses power, and takes the other clone's batch under the same stamp. The start follows that stamp, and so forgets a released vote | A read waits for the sync of what it shows |
| `stamps/LocalSaveUnderNewLife` | A refused start leaves a stale record under a high stamp, which wins the next start | A local save keeps the stamp that is on the disk |
| `fences/LaterProposalIsSaved` | A fence moves no stamp. One clone fences a second block, and the other saves a rival | A leader signs no second block until its first is released |
| `halves/BlankBeforeAdopting` | A restored cosigner says that the key is unused, and the node believes that over its own record | The node adopts a matching record first |
| `halves/KeylessBlanksRecord` | The cosigner is restored to before the key, and the node saves a blank record. A better backup brings the key back, and it votes again | A node keeps the record of a key that it cannot use |
| `halves/LostKeyIsNamed` | The blank record of a new epoch names the seated key, and is then adopted although the key has signed there | It names no key that counts as lost |
| `halves/SignsBehindRecord` | A node one close behind votes with an old key that was never used. That overwrites the next epoch's record, and loses its key | A node signs nothing while its record is of a later epoch |
| `halves/StartNeedsHalf` | After a close and an erasure, the cosigner's record names an erased key, so it refuses every start | A start needs no half |
| `halves/EraseFromKeyring` | The node erases its own half and loses power. Nobody names the other half again | The node erases from the cosigner's list of halves |

## What is needless

- **A new life need not close the term** (`fences/NewLifeKeepsTerm`), since its record forbids that view anyway.
- **The cosigner need not refuse earlier epochs** for an honest node's sake (`halves/EarlierEpochIsSigned`). The refusal can only
  help against a thief with an old home, and only if the cosigner checks the epoch of each message.

Forged timeouts can commit rival blocks *after* the close (`retired_empty_blocks`). Those change no ledger, so the code must
treat them as no conflict.

## Choices, and what is left out

The trial kept a snapshot beside two machines, and needed 14 million states for 4 requests. Here a snapshot is only a second
machine that has not moved yet, and the copies are sorted. That is twenty times smaller, even with local saves. The price is
that no third copy exists at one time.

Left out: progress under contention (which of two clones holds the cosigner), rival checkpoints for one epoch, enrolment of
whole keys, standing down, a cosigner that lies, and a thief who reaches a live cosigner. MACs, hashes and the sum of the
halves are taken to be sound.
