# K207. Stolen homes can forge timeouts and undo a receipt (open)

**Found by** a review of the cosigner (journal 1085). Its scenario asserted the fork, and now demands that there be none.

**Cause.** A timeout is signed by the Ed25519 key, which is whole in the home. So thieves can make a TC that hides a committed block's QC.

**Test.** `homes_that_are_stolen_while_their_keys_sit_cannot_undo_a_receipt`, which is expected to fail.

**Design, not built.** Sign timeouts with the split BLS key too. A timeout already waits for the cosigner's save, whose batch can carry one more message, so this adds no round trip and the cosigner does not change.
A TC holds one aggregate for each rank that was reported, as in DiemBFT, and usually there are one or two. A failed view then costs a pairing for each. An epoch of a new protocol version accepts only such TCs, so a rolling upgrade works.
The signing record holds certificates, and needs a migration. A second Ed25519 signature by the cosigner is simpler, but doubles each TC and puts another key in each seat. The cosigner's model needs a thief who has the home alone.
