# 1086. The tests that the cosigner replaced, checked by a second reader

A fault test may be replaced only by one as strict. Someone who had not written [the cosigner](1071-a-cosigner-for-every-validator.md) compared each with its form at 1b93e7e4.

**Verdict.** The faults were kept and the limits are as tight or tighter, with four exceptions, which are now mended.

| Tests | Finding |
|---|---|
| Snapshots of disks and of memory against a receipt | Stricter: longer cuts, and a control that must fork |
| Restarts in a bare quorum | Stricter: 2 s in place of 7.5 to 12. The variants about the note and the boot differed only in what was deleted |
| The eight scripts of a forgotten QC | **Weaker.** They had no control. Given one, four could not fork the log even with both machines gone back, because their last cut was shorter than their views. The cut now outlasts the views, and all eight run three ways |
| A restore, and then two power losses | **Dropped** with the rule that it tested, though its faults still apply. It is back, with the cuts at each millisecond of the start |
| The planted bug `a_long_absence_is_no_start` | **Deleted though its rule stayed,** which left that rule with no test. Both are back. The other deleted bugs of the start named deleted rules |
| `a_minority_cannot_keep_a_hearing_from_ending` | Unchanged, but it still let the liar's report through, to spare a wait that is gone. It no longer does |
| `new_node_keys.rs`, `slow_network.rs`, `search.rs` | The same faults. One limit went from 15 s to 10, and the marks of Y10 and Y12 went |
| `rival_checkpoints/`, and the power cuts of `disaster.rs` | The same, with the cosigner's halves and disk added |
| The safety checker | Stricter: no restore takes its memory back, and two timeouts in a view must be the same |
| The audit | It looks at both disks, at the moment of release. That is later than before, and is the moment that matters |
| `startup.rs`'s unit tests, and `consensus/tests/rules` | Each that outlived the waits is there, with the same assertions or more |
| The build with planted bugs | **It did not compile:** three entries still matched the text, but their replacements named what was gone. `--dry-run` cannot see that |

One script, `a_forgotten_qc_is_not_bypassed_if_the_second_voter_is_still_starting`, reached its opening position within ten seconds only because the network's first
view happened to be given up. It now waits for that position for up to a minute. Its faults and its checks are the same.
