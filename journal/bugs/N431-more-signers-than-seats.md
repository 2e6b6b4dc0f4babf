# N431. A false TC with 65,536 signers evaded the bound on false TCs

**Found by** a tester of the fix of [N421](N421-false-tcs-with-many-ranks.md). Among 150 seats, 49 liars of no weight each sent such a TC every 1.1 s. A node of a dev build then used 0.5 cores, against 0.16 for as many bytes with one signer.

**Cause.** `Tc::check_shape` put every listed signer into a set before it asked whether they had seats. A TC of one sum does not count as costly, so even a known liar had each one checked, at about 12 ms.

**Fix.** A TC whose lists are together longer than the committee is refused first, by their lengths alone. No true TC is that long.

**Test.** `timeouts::a_tc_with_more_signers_than_seats_is_refused_before_any_is_looked_at`. It checks which rule refuses the TC, and measures no time. In a rerun of the tester's case, the node used 0.28 cores, against 0.25 when quiet.

**Cost.** One addition for each rank of a TC.
