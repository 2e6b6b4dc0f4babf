# 743. Y12: two restarts in a row, beside attackers that are heard but sign nothing

**Open.** It costs time, and no answer is wrong. [802](802-a-timeout-held-in-the-second-view.md) has since traced and narrowed it.

**How it showed.** [The adversary](740-what-the-adversary-had-not-drawn.md) had two validators of seven go deaf, so that they went on sending pings and signed nothing. One honest validator
lost power, and a second restarted with a new node key just after the first was back. No transfer was saved for over 19.1 s after that, which is the search's bound.
The key plays no part: with a second power loss in its place the stall is 13.6 s to over 19.1 s, by its timing. [Promise P11](../docs/reference/promises.md) allows 10 s.

**Cause.** Both wait six seconds for the absent seats' reports. The first then times out, and so opens a new view just before the second's wait ends. The second [sits that view out](../docs/internals/protocol.md#recovery),
and signs no timeout until a quorum of the others has, which needs the attackers. They are heard, so it gives up only two seconds after the view's longest turn, 5.5 s later. The attackers' own turns follow.

**No fix was tried.** That wait keeps a machine that was rolled back from hiding a QC, so shortening it changes a rule of voting, and needs the models first.

**Test.** `search::two_restarts_in_a_row_stall_a_bare_quorum_for_under_ten_seconds_after_the_last`, which is expected to fail. The search can still draw two power losses, so it may find this again.

**One restart can also break the search's bound.** With five validators, one attacker sent nothing but a QC when it led, and a ping that claimed a slow link after each timeout. One power loss during
a roll call then stalled the log for over 15.4 s. Six of those are the wait at a start and three are the attacker's turn. The rest came after the close, and was not traced.
`search::one_restart_in_a_roll_call_stalls_the_log_for_under_ten_seconds` shows it, and is expected to fail. The same attack without the restart keeps within 10 s.
