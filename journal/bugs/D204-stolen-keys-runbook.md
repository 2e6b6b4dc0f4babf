# D204. The runbook for a stolen `keys/` destroyed the quorum

**Found by** a tester who followed other testers' leads.

**How it showed.** One of three equal banks deleted `keys/`, as told, and nothing committed again.

**Cause.** The close that retires a key needs a quorum. Deleting the key took nothing from the thief, and only served to ask for that close.

**Fix.** The runbook keeps the key, and asks the governors for the close. A stolen pairing gets a new link secret, and the same cosigner. `cosigner pair --replace`, which lost a key in the same way, refuses while the home holds a key that every quorum needs.

**Test.** `a_bank_with_a_third_of_the_stake_retires_stolen_keys_and_keeps_the_quorum`.

**Cost.** The early close needs the governors. No command can refuse an `rm`.
