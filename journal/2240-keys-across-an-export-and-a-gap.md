# 2240. Keys across an export, and across a gap

**An export** left the tags behind ([S450](bugs/S450-keys-after-an-export.md)). The tree keeps only salted hashes, so the new network needs the old salt, and cannot sort the slots by sender.

| Option | Verdict |
|---|---|
| A file of its own, streamed as the accounts are | It needs no memory, but every reader of a genesis would need another option |
| A new outcome for an inherited key | Every decoder would change, for something that means what `Repeated` means |
| **The slots in `genesis.json`, and 2^62 added to each number** | Chosen, and the only one built. An inherited slot counts only for a client's key, since members get new numbers |

**The search** for keys with no tag had one rule for gaps under version 2, which missed keys (S313), and another after the move, which took 79 s (V404).

| Option | Verdict |
|---|---|
| Delete the search | It ends V404 and S319, and every lost key from before version 3 pays again |
| Prove the sender's ring | A ring is not aligned to leaves, so the proof would show others' records to a credential that only pays |
| Ask for the highest receipt in a range | One liar could give a lower one |
| **Ask for any receipt in a range, and bisect** | Chosen, and the only one built. A receipt is proved, and "none" takes as many nodes as for one sequence |

No search ends S319, S441 or S447. In each, the log does not show the key: its entry is gone, is yet to come, or looks like a payment with no key. The ledger could hold every nonce against the tags, for S441, but that would put a search of the tree on the path of each transfer, and 02233261's nonces say nothing of their keys.

## The leads about clients

Five showed, as S501 to S505. That an endpoint which has named no owner can be made to depart is a case of K214, and now has a marked test.

- Python does not write a trust file without its lock. It logs the failure, and tries again at each poll, as `test_unsaved_trust.py` requires. The position has a lock of its own, without which no call returns. That was read in the code. The lock is still not fair, and no attempt was made to starve a program of it.
- `test_no_single_endpoint_is_taken_at_its_word…` could fail because Python reported the last error of a call, and junk from another endpoint could come after "too few vouch". Rust and Java already kept the more telling one, and now Python does. The one failure left no log, so this cause is inferred. `test_junk_from_another_endpoint_does_not_hide_that_too_few_vouch` fails without the fix.
- The SDKs' fixtures turn following off, so that a client cannot get around a test's liar. Their tests of forged answers now also use a client with the default, and `sdk/faults` lists one endpoint as every member.
