# N402. A stolen home can have its bank slashed (open)

**Found by** the engineer who fixed K207, in listing what else a home signs alone.

**Cause.** A proposal is signed by the Ed25519 key, which is whole in the home, and two proposals at one height are evidence. While the key sits, the ledger slashes and evicts.
Evicting honest members also raises the share of the Byzantine ones.

**Test.** `a_stolen_home_cannot_have_its_bank_slashed`, which is expected to fail.

**Designs, not built.** With BLS proposals every validator would do one more pairing check, of about 1 ms, before each vote. If two blocks only froze the deposit, as a retired key's evidence does,
a leader that really equivocates would keep its seat until the governors met. Neither gains much while [N401](N401-a-stolen-home-answers-the-roll-call.md) gives the same thief the whole seat.
Its design puts the cosigner's key on the ledger, and the cosigner already signs an answer for each proposal, which could then be the second signature.
