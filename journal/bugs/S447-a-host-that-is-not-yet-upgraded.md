# S447. A key that a host on 02233261 has paid is paid again

**Found by** a tester of idempotency keys.

**How it showed.** During a rolling upgrade, two hosts paid one key, one after the other.

**Cause.** An outbox doubted a like payment only if that was older than its folder.

**Fix.** It doubts a newer one too if that has the key's reference.

**Test.** `test_a_key_that_an_earlier_release_pays_after_the_folder_began_is_in_doubt`, in `sdk/faults`.

**Cost.** While the search is open, a key is unknown if the very same payment was made with its reference and no key, as in S317.

**What is left, and no rule can close it.** 02233261 signed a keyed payment with a reference of its own just as one with no key, and let a folder delete a request's file. So one log and one folder can need opposite answers:

| The like payment was | and the new key must | Test |
|---|---|---|
| This key's, paid later by another folder | be doubted | `test_a_key_that_an_earlier_release_pays_later_with_its_own_reference_pays_once`, marked |
| A later one with no key | pay | `test_a_payment_with_no_key_does_not_hold_up_an_equal_one_with_a_key` |
| This key's, paid by another folder before this one's last signing | be doubted | `test_an_upgraded_folder_doubts_another_folders_key_with_its_own_reference`, marked |
| Last month's, whose file was deleted | pay | `test_an_upgraded_folder_goes_on_with_a_standing_order_whose_old_files_were_deleted` |

A rule that doubts every like payment was built in Python, and failed the second and the fourth ([2400](../2400-which-like-payments-are-doubted.md)). Those programs follow the documents of 02233261, while two folders with one key did not.

Nor does a folder read on if the network began with version 3, since that would bring S318 back for good. The command of 02233261, tried on such a network, could not verify its sequences and signed nothing.
