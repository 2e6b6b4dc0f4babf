# N401. A stolen home could answer the roll call with a key of its own

**Found by** the engineer who fixed K207, in listing what else a home signs alone.

**Cause.** An answer is signed by the node key, and only a member's first answer counts. No verifier can tell a split voting key from a whole one.
So a thief whose answer comes first has the seat from the next close, and needs no cosigner. The backup may be of any age, as long as the node key is the same.

**Fix.** From protocol version 3, the cosigner signs each new voting key, and the ledger skips an answer without the signature of that node key's cosigner. [Journal 2220](../2220-answers-need-the-cosigner.md) has the design.
A node key is still exposed until it is bound: [N501](N501-a-first-answer-is-taken-on-trust.md).

**Tests.** `a_stolen_home_cannot_seat_a_key_that_needs_no_cosigner`, and the ledger's `cosigners`. On real processes, `a_seated_node_with_no_cosigner_observes_and_with_a_new_one_votes_once_its_operator_names_it` first does what the thief would.

**Cost.** Replacing a cosigner takes one request with the operator key. Each answer is 96 bytes longer.
