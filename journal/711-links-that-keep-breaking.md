# 711. W31: links that kept breaking kept timeouts from growing

Found by attacking the fix for [W27](628-challenges-reset-the-time-of-failures.md).

**How it showed.** In the simulator, every view failed for a reason that no ping shows. One honest validator's links broke every two minutes, and an attacker broke its own. After two hours, timeouts had not grown.
Wherever only longer timeouts end the failures, as in W27's attack, that would hold transfers for good. In that attack, with links that broke every ten minutes, no transfer was placed in eight hours even after this fix, when [W32](712-retired-keys-filled-the-keyring.md) ended the run. So only the growth itself is shown, and the rest is [W34](781-broken-links-hold-a-transfer.md).

**Cause.** A connection reset the time of failures once for each member, and again whenever a blocking set had connected. The attackers and one honest validator with a poor link are such a set, again and again.

**Fix.** A member's connection resets it again only once the failures have lasted twice as long, which is the rule for a return from doubt. They are timed from when leaders with a blocking set of stake last handed over, so Byzantine leaders
cannot renew those turns. The gaps between resets therefore grow without limit.

**Tests.** `slow_network::links_that_keep_breaking_do_not_keep_timeouts_from_growing`, and one in `replica/src/ordering/failure_clock.rs`.

**Cost.** Byzantine seats, which had one reset each, now have one in each doubling. So by calculation they can put off this growth for about twice as long as before. No format changed.
