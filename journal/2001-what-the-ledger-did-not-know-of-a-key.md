# 2001. What the ledger did not know of a key

**Problem.** A tester found ten bugs, S441 to S450, in [2000](2000-the-ledger-keeps-keys.md). They have two causes. Some facts about a key stayed in one folder: that it was called off, or that its payroll had finished. And the search for keys with no tag stopped too soon.

**A call-off.** `void` had its own copy of the rule, with three holes. It now takes the sequence and then calls `Outbox::end_key`, as a keyed call does.

**A payroll's end.** Only the last option was built.

| Option | Why not |
|---|---|
| Exit 4 whenever all parts are in the log | A plain rerun after a lost receipt would no longer succeed |
| Exit 4 if some part was another folder's | One host may send every part and another report them. Two hosts may also sign the same bytes |
| Void the key of the part after the last | A shortened file would call off a real part. Under version 2, a void also calls off whatever else wanted its sequence |
| **One more key, whose request the ledger can only refuse** | Chosen. It works under both versions with no new rule in the ledger |

**The search's end.** It was wrong to think that nothing without a tag settles after the move. To read on for ever would bring S318 back for good on every upgraded network. A waiting request lies within one window, so the search now ends one window later. Gaps are read once, which a fixed range makes affordable.

**Tests under both versions.** Five of the seven tests that 2000 had confined to version 2 now run under both. Under version 3 an outbox keeps no note of its own requests and a repeat takes a sequence, so they expect that there. The other two test errors that a network founded with version 3 never gives, and each has a twin for it.
