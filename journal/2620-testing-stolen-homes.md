# 2620. Testing the fixes for stolen homes

A tester who did not write them ran [2520](2520-no-first-answer-on-trust.md) and [2521](2521-a-masked-proposal-key.md) on real processes, with homes that the binaries of 486dc0ef and 02233261 had made.

**What held.**

- A copy of a home with its own cosigner got no seat: a founder's, a newcomer's, and one from between the move to version 4 and its first answer. A standby's copy was refused its promotion.
- A copy that answered the very roll call of the move took the seat, as version 3 allows, and its cosigner became the known one. The bank got the seat back by naming its own.
- No honest bank was stuck. We tried a rolling upgrade with one node down, a rollback, an absence during the move, and a backup from version 3. We also tried a lost cosigner, a lost home, both, a new node key, a promotion, two disasters, a cosigner that starts late, and a false naming by every bank. Most ended with a transfer on a bare quorum.

**What broke.**

- [N722](bugs/N722-a-stolen-home-reports-in-a-disaster.md), which is open: a disaster recovery seats a thief.
- [N721](bugs/N721-a-distant-seat-was-counted-as-lost.md): a minority could make [the census](2522-a-view-that-has-lost-its-quorum.md) end honest leaders' views. In 19 mixes of seats and slowness it never stopped the log, and made a transfer wait three times as long at worst. That worst case, a link that has just turned slow, is left.
  Delaying the census by a quarter of the drought mended no more than the fix that we kept.
- The runbook promised a standby a `TROUBLE` line, and blamed every unexpected one on a stolen operator key.

**The changed tests.** We read those of these fixes, of the census and of V407, and none was loosened. Scenarios that seat a new machine now name its cosigner, and attackers get their cosigner's key, so that their lies still reach the checks that they test.
V407's marked test became a test that such a node gets no link. K226's marked test searches 128 seeds in place of 16, with the same limits.
