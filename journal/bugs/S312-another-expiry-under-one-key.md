# S312. A key that was reused with a longer `--expires` exited 0

Found by a tester of the clients.

**How it showed.** `300days` got the receipt of `1day`.

**Cause.** The fix of E211 took any later expiry for a rerun.

**Fix.** Under a key, the microseconds of the expiry are a hash of the duration, and a rerun must match them. A file beside the request would be lost with the folder, and a comparison with the time of the entry would need a tolerance.

**Test.** In `sdk/faults`, `test_a_key_is_refused_for_another_duration_of_a_credential`.

**Cost.** The credential expires up to a second early. Two durations pass for one with a chance of one in a million. The rerun of a request that 02233261 stored is refused, as it was there.
