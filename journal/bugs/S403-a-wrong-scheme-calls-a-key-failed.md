# S403. A new folder with a wrong profile calls a paid key failed

**Found by** a tester of the clients, as a lead from the code.

**How it showed.** The command exited 1 for a key that had paid.

**Cause.** Only silence counted as not having asked the network.

**Fix.** So do a rejected token, certificate or scheme, and trust that cannot be used.

**Test.** `test_a_new_folder_that_cannot_talk_to_a_node_does_not_call_its_key_failed` in `sdk/faults`.

**Cost.** A first run with a key and such a profile exits 4 too.
