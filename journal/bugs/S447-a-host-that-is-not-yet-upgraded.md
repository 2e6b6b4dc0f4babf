# S447. A key that a host on 02233261 has paid is paid again

**Found by** a tester of idempotency keys.

**How it showed.** During a rolling upgrade, two hosts paid one key, one after the other.

**Cause.** An outbox doubted a like payment only if that was older than its folder.

**Fix.** It doubts a newer one too if that has the key's reference.

**Test.** `test_a_key_that_an_earlier_release_pays_after_the_folder_began_is_in_doubt`, in `sdk/faults`.

**Cost.** While the search is open, a key is unknown if the very same payment was made with its reference and no key, as in S317.

**What is left.** With a reference of its own, that payment looks just like one with no key. To doubt it would stop every program that repeats a payment with and without keys, so that was not built. Nor does a folder read on if the network began with version 3. `test_a_key_that_an_earlier_release_pays_later_with_its_own_reference_pays_once` is marked.

A folder that 02233261 wrote doubts no like payment from before its last signing, since its keys were its own then. A reader of Q504's fix saw that it can so pay another such folder's key. `test_an_upgraded_folder_doubts_a_key_that_another_folder_of_its_release_had_paid` is marked, and no fix has been tried.
