# 348. T15: without the overdue lists, only luck placed a transfer under a trickle of commits

**How it showed.** [342](342-a-forgotten-qc.md) moved a restart by a few milliseconds, and `a_trickle_of_commits_does_not_keep_turns_too_short_for_an_honest_request` failed in its half
without the lists. Over sixteen seeds the transfer took 8 to 77 s, against a limit of 60. With that rule switched off it took 8 to 74 s, so the rule was not to blame.

**Cause.** [184](184-overdue-lists.md) removed the rule that a long term waits for the requests of its opening, since the sieges passed without it. This one passed by luck. Every term ended
in good order after two jobs, so the timeouts never backed off, and the victim's request was in the fourth.

**Fix.** The rule is back. All sixteen seeds now take 19 or 20 s without the lists, and 4 s with them, as before.

**Test.** That scenario is unchanged. `a_trickle_of_commits_does_not_keep_turns_too_short_in_other_orders_of_leaders` adds six seeds, with half the limit.
The planted bug `nothing_overdue_is_listed` is now held to a siege with slower forgeries, which still needs the lists.

**Cost.** A leader whose checks are over 0.75 s behind stays beyond a long term, and may be timed out.

**Another siege hung on luck too.** S1 no longer showed. What did not fit an attacker's turn left a gap in its sequences, and after three turns all its requests were too far ahead. Of three seeds, only one
kept the siege going. In that scenario the attackers now send such requests again, which only makes the attack stronger.
