# D1054. Two copies of one invitation counted as two banks' word

**Found** by a tester of deployment. With `invitation-a.json` and `invitation-a (1).json` in its papers, a new node took one bank's checkpoint at once, though it was to wait for two banks.

**Cause.** The step counted files.

**Fix.** It counts the invitations' endpoints.

**Test.** `bank::two_copies_of_one_invitation_are_one_banks_word`.
