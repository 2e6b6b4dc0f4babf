# N401. A stolen home could answer the roll call with a key of its own

**Found by** the engineer who fixed K207, in listing what else a home signs alone.

**Cause.** An answer is signed by the node key, and only a member's first answer counts. No verifier can tell a split voting key from a whole one.
So a thief whose answer came first had the seat from the next close, and needed no cosigner. The backup could be of any age, as long as the node key was the same.

**Fix.** From protocol version 4, the cosigner signs each new voting key, and the ledger skips an answer without the signature of that node key's cosigner. [Journal 2520](../2520-no-first-answer-on-trust.md) has the design, and names the two attempts before it.

**Tests.** `a_stolen_home_cannot_seat_a_key_that_needs_no_cosigner`, and the ledger's `cosigners`. On real processes, `a_seated_node_with_no_cosigner_observes_and_with_a_new_one_votes_once_its_operator_names_it` first does what the thief would.

**Cost.** A new cosigner takes one request with the operator key. Each answer is 97 bytes longer.
