# 138. J2: retired keys evict nobody

**How it showed.** A member with 4% had one old voting key of each other member. It signed two checkpoints of a past epoch with each, accused, and asked for a
rekeying close. It was then the whole committee, by a true checkpoint.

**Cause.** Evidence convicted on any key of the unbonding period. Retired keys are outside the fault bound, and their holder can make evidence at will.

**Fix.** Only a key that still sits convicts. Evidence against a retired one marks the member as accused, which stops `Withdraw` and nothing else. It may still join and rise, since barring that
would move voting power too. The governors decide, with `Evict` or `Acquit`. An acquittal covers every key that has retired by then, so a thief cannot freeze the deposit again with the same keys.

**Tests.** `sim/tests/scenarios/old_keys_evict.rs` and `ledger/tests/rules/evidence.rs`. The simulator's seeds now accuse anyone with a retired key, and both checkers
allow an eviction only for a key that sat, or by the motion. The model is `seating.rs`, with `RetiredKeysEvict`.

**Cost.** A validator that equivocates just before a close, or signs two checkpoints, keeps its seat until the governors act. It was within the fault bound already, and cannot
take its deposit away. A thief can freeze an honest deposit until they acquit. Formats: two motions, the refusals `not_accused` and `bond_frozen`, and two fields of a member's record.
