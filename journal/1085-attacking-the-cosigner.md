# 1085. Attacking the cosigner

**Problem.** The models of [1070](1070-modelling-the-cosigner.md) cover stamps, halves and fences. They leave out what a node *says* without
signing it, what happens when no signature is due, and what the Ed25519 key can do alone. Someone who had not written the cosigner read it for those.

No way was found to make an honest validator sign two things, or to fork the log, with only its node or only its cosigner gone back.
Four other things were found, all by reading, and each was then shown by a script.

## 1 and 2. A copy's report misled a node that had just started

A start waits for a quorum's reports, and relies on one honest reporter having voted on every commit. A report is not signed, so it
never went through the cosigner. With one Byzantine report beside it, each of these made a restarted node deny a receipt, 71 and 95 times in 12 s:

- **A resumed memory** believes that its session is open until it next tries to sign.
- **A node that was restored to before its key** has no key, and the guard only held back those that had one.

| Option | Why not |
|---|---|
| Count such a node against the third | The promise is for any number of them, and the cosigner has the truth |
| Put the stamp in each ping | A snapshot then learns within 250 ms, but may have reported by then. That is a timer again |
| An empty save before each report | Any peer could make both disks sync at will |
| **Read the record after the challenge has come, and compare** | Chosen. It needs no new message and no write |

The challenges that wait share one read, and there is at most one each millisecond. A seat now reports only if the record covers the seat's
key, whether or not the node holds that key. So a seat whose cosigner is down, or has lost its half, reports to nobody. It cannot vote either.
Our first limit was one read in 5 ms. That spread a joint start over two rounds, so that one validator gave up the first view alone, and cast no vote for a whole term.

A read's hash is always the same. Whoever has the link's TLS keys from the snapshot, and sits on that link, could replay an old answer.
That buys a stale report and no signature. The rule has no model in `spec/`.

## 3. A restored cosigner kept retired halves

The node learnt of the cosigner's halves only from the answer to a save. A member that has left saves nothing, so the halves that a
restore brought back stayed until its node restarted. The same read now goes out on every new link, and brings the list.

## 4. Homes that are stolen while their keys sit can fork the log

SECURITY.md said that stolen homes certify nothing, and that a stolen home counts as faulty only if the thief can reach the cosigner. But
a TC is made of Ed25519 signatures, and that key is whole in the home. In `stolen_homes.rs` a leader gives a receipt and dies with the
commit certificate. The thieves forge a TC that reports the QC before, and three honest validators then commit a rival. No cosigner is touched.
The design had considered forged timeouts only after the close, where they are harmless.

We corrected the claim, and did not change the protocol: such a home counts against the third until its key retires. To do better,
the cosigner would have to sign timeouts too, which doubles a TC or makes it BLS, and changes stored records. A voter cannot simply refuse a TC below its
own QC, since that is how an honest leader unlocks a view.

Once the keys have retired, the claim holds. Thieves with all four homes and node keys were alone for up to five minutes with a validator that had missed
the close, and showed it no block and no checkpoint. A client believed neither. Each script succeeds when it is given the cosigners' halves.

## Argued, and left

- **A backup from before the last roll call lacks the seated key.** In a bare quorum that stops the log until another validator returns. Nothing can bring back a half that no disk holds.
- **An old copy that holds the cosigner keeps the good copy out** for as long as it runs. `status` shows the second as busy.
- **Standing down, cut short between its two erasures,** keeps its list of erased keys. If another copy then took the validator through a whole close, a second
  try would report the old epoch as its witness. To drop the list whenever the cosigner's record is ahead would also drop it after `trust renew`.

## The searches

They still excused the deleted waits. Now the adversary owes progress from the moment of a restart, uses a new node key as soon as it has a receipt,
and mixes any number of roll-backs, from the first view on, with outages. It can also stop, pause or restore a cosigner, and resume a memory. The seeds clone nodes, and
each ends by taking back half or all of the validators.

**The checker had to change first.** A paused copy can release a signature after another copy has signed in later views, and
`two_copies_of_a_node_sign_as_one_validator` failed on just that with toy signatures. To excuse late signatures would have hidden real faults. So the checker puts a late one
where the cosigner saw it, by the order of sessions, and judges all that follow it again.

With toy signatures, 5,000 small seeds (6,391 clones, 3,831 paused for a snapshot, and 4,281 restored cosigners), 1,900 of the other small families, 12 of forty
validators and 5,000 of the adversary's trials found nothing. The longest stall was 7.3 s.
