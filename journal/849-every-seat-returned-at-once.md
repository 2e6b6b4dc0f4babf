# 849. BUG: W41, a validator whose links all broke forgot every doubt each time

Found by attacking the fix for [W31](711-links-that-keep-breaking.md). The fault is in the rule that it copied, which is [W21](491-a-validator-returns-in-doubt.md)'s.

**How it showed.** In the simulator, one validator of four never voted, and an honest one's executor took 10 s. Another honest one, and the attacker, were cut off for a second in every minute or two. No transfer was saved in an hour.

**Cause.** A return clears a seat's record, and does so again only once the failures have lasted twice as long. But the failures were taken to be over whenever no seat had a record. A validator whose own links come back sees every seat return,
so it began afresh each time. Its early timeouts and the attacker's were a blocking set, and ended every view.

**Fix.** A record that a return has cleared stays, at zero. Only a handover removes it.

**Tests.** `slow_network::a_hidden_slow_validator_is_awaited_although_an_honest_ones_links_keep_breaking`, in which the transfer now takes eleven minutes, and one in `replica/src/ordering/doubts.rs`.

**Cost.** Such a validator can stay in doubt after an outage has ended, as its peers already could. No format changed.
