# 1780. Who is a witness

**Problem.** A report that lists a key as erased claims to cover all that its validator signed. [K220](bugs/K220-a-report-cut-short.md) and
[D203](bugs/D203-a-migrated-backup-was-a-witness.md) each made that false with no liar.

| Option for K220 | Verdict |
|---|---|
| Write the list only once the cosigner has confirmed | A kill just after its erasure then costs the witness, in a disaster, where there may be none to spare |
| A flag for "confirmed" | A new format of `keys/`, and the unconfirmed case still needs a rule |
| **Keep the list if the cosigner has the standby key's half, and its record is of no later epoch** | Chosen. It stores nothing new, and a kill alone costs nothing |

The first condition closes a second way to the same loss: a report that was cut short, and repeated with a new cosigner. `spec/handover/src/witness.rs` fails without either.
Its first draft passed without the second, because it let a report tell of an epoch that its home had not reached.

**Whole keys.** Any copy of a key of the first release can be given to a new cosigner, so no cosigner can vouch for it, and it makes no witness.

It can still sign twice ([K208](bugs/K208-a-migrated-copy-signs-twice.md)). Two snapshots of one disk are the same bytes, each has a new cosigner, and the network is stopped. Whatever lets one vote lets the other,
and one must vote, since the close that splits the keys needs a quorum. Asking the peers does not help while they are all stopped. Only an agreement among the banks could choose,
such as a recovery checkpoint that seats split keys. That would make every client renew its trust for an upgrade, and would need the witnesses that whole keys cannot be. It was not built.
The age of `keys/` catches copies of files, and is no part of any safety argument.

For the same reason as a whole key, a member that was evicted for signing twice makes no witness ([U309](bugs/U309-an-evicted-member-was-a-witness.md)).
