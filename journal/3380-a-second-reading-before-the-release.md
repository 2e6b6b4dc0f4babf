# 3380. A second reading of the last fixes and the changed tests

A reader who wrote none of these changes read them. Nothing was built or run, so each verdict rests on the code alone. **No wrong answer, loss, double payment or hang was found.**

## The fixes

| Fix | Verdict |
|---|---|
| 214bd255, G1101 and G1104 | Sound. Rows that must agree come from one statement, with the positions of the feeds. A read stops trying again after 5 s |
| 1fb31027, G1102 | Sound. The row is read after the sequence is taken, so a probe stops whatever is signed. Two corners pay nothing. A *look-up* still trusts the remembered row, so that gateway may say 202 after a sibling's 404, until it hears that its request has failed. And a repeat gets 503 while the database is down, where it got 202 |
| 92ff5d14, a day's end | Sound. The end comes only with an empty page that was read after the cut-off, or that stopped at a later day's event |
| 846b8448, U1101 | Sound. Asking again does what a restart did. A gateway that waits now takes a few entries every ten attempts |
| c3a66ebe, P1101 | Sound. It only withholds answers. It rests on leaders stopping at the close, as its entry says |
| 0f511014, K1151 | Sound. Only the view's own blocks earn, so a leader gains no bytes by starting late |
| 9603a398, N1101 to N1103 | Sound. An install writes the profile last, so one that was killed does not look like lost trust. The check of the ceiling is the ledger's own comparison |
| c70aa436, M1101 and M1102 | Sound |
| 0bed6b00, M1103 and M1104 | Sound. A profile that 486dc0ef stored has the fields that the client now reads, in the same order |
| 1ac763ed, the status | Sound. 486dc0ef always sends all ten fields, and each field that those structures have gained since has a default. So today's command reads its status |
| 9070341b, L1101 | Sound. Each endpoint gets the same certificates as before. Its test compares two times on the wall clock, and allows 400 parses. A long stall would fail it, and we did not measure the margin |

## The tests

| Test | As strict? |
|---|---|
| The outside checker's `leaders` | **No.** It needed a view of 5 s within 10 s, and now needs one within 60 s. So it no longer catches nodes that object to most good leaders. That is what failed in four of twelve runs, and [the cause is unknown](3260-checking-the-promises-of-version-4.md). The limits on staying too long and on replacing a leader are unchanged |
| Its `standbys` | **No.** `standby admit` is now given `--endpoint`. So nothing shows that the home's own profile is enough once other banks have moved, and it no longer is. That is K215 |
| Its two plants of a denied close | Yes. The same rule must catch the same lie. Only the time of the question has moved |
| The judge of `bench/soak` | **No.** A gateway may gain 128 connections unnoticed, where all its files had a slack of 16. The log of a restarted node is not judged. The last check waits 120 s for a call, where it waited 20. The hour's run failed the old judge, and [none has met the new one](3281-an-hour-through-gateways.md) |
| `bench/banking/forgetting.py` | **No.** It takes 410 after any 402, from the look-up or from the repeat. The guide allows that only for the look-up of a key that was called off. So a refusal that turned into 410 would pass. It also compares parsed JSON, and no longer bytes. It repeats the same ISO messages as before |
| `no_order_is_taken_until…` | Yes. It keeps every assertion, and adds U1101's |
| `test_a_bank_enrols_before_any_import` | Yes. It raises the ceiling first, and asserts the same |
| Java's test of lost races | Yes. It races for 30 s in place of 120, and asserts the same |
| The two SDKs' tests of a disaster | Yes. The uninformed client must fail with the same words. They no longer ask it while the node is still starting, which they did only by chance |
| The gateway's two tests of format 1 | Yes. Only their setting up waits |
| The replay's test of busy peers | Yes, for the new rule: five refusals cost no pause, and the sixth does |
| `require_tokens` | Yes. It replaces a setting in place of adding it a second time |
