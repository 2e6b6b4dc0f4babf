# N401. A stolen home can answer the roll call with a key of its own (open)

**Found by** the engineer who fixed K207, in listing what else a home signs alone.

**Cause.** An answer is signed by the node key, and only a member's first answer counts. No verifier can tell a split voting key from a whole one.
So a thief whose answer comes first has the seat from the next close, and needs no cosigner. The backup may be of any age, as long as the node key is the same.

**Test.** `a_stolen_home_cannot_seat_a_key_that_needs_no_cosigner`, which is expected to fail.

**Why it is open.** Nothing was built. A bank that has lost its cosigner pairs a new one, and gets a new key at the next roll call with nothing but its home.
It has exactly what the thief has, so no rule can admit the one and refuse the other. A fix must take that recovery away.

**Design, not built.** The ledger keeps each member's cosigner key, which only the operator key can change, and takes an answer only with that key's signature on the new voting key.
That changes founding, joining, the standby's papers and the disaster's reports, and replacing a cosigner would need the offline key.
