# S206. A profile that shared a trust file missed its banks' moves

**Found by** a tester of the SDKs. A monitor and a payer shared a trust file. Two banks moved, and the payer stopped for good.

**Cause.** The monitor saved the new listings with only its own departures. The payer loaded them, and so never saw a change.

**Fix.** Each set of endpoints keeps a file of its own, and the common one serves a set that is new. Recording every unlisted address was rejected. A liar could grow that list without end, and an address that came back into use would count as departed for a profile that never saw it go.

**Test.** `test_profiles_that_share_a_trust_file_each_follow_banks_that_move` in `sdk/faults/test_trust.py`, for each client.

**Cost.** A change of the directory writes two files.
