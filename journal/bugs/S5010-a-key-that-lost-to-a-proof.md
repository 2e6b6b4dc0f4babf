# S5010. A key whose sequence went to a proof was stuck for good

**Found by** a tester of the clients. It broke P11 and P262.

**How it showed.** A return's proof took the sequence of a stored request. With a credential that only pays, every rerun and every void of that key then exited with 4.

**Cause.** The outbox signed again only after it had read the other request's receipt, which such a credential may not.

**Fix.** It also signs again once enough endpoints to vouch withhold that receipt. The tag makes that safe. One endpoint's word would not do, since it could hide a void so. A void by key needs no receipt, and simply takes a new sequence.

**Cost.** Two more reads, only in that case.

**Test.** `test_a_key_whose_sequence_went_to_a_proof_is_paid_or_called_off`. The tester's script needed [the same change as S5009's](S5009-one-liar-denied-an-account.md).
