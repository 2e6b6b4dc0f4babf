# 740. What the adversary had not drawn

[Journal 504](504-what-the-audit-left.md) left five faults to the seeds alone. [The search](../docs/internals/simulator.md#the-adversary) now draws them too: no seed peers, new node keys,
whole-machine roll-backs, retired keys as evidence, and links that turn slow. It can also send `Lagging`, `Throttle` and reminders, and have a Byzantine member ask for more stake, without which nobody heeds `Lagging`.

No bound has changed for a trial without these. Each of the 22 strategies that had been kept gave the same trace, line for line, before and after.

About 10,000 trials and 220 million steps were run, with the rarer faults drawn two to six times as often as they now are. That is about seventy times the search in `make test`, and weak evidence.

| Finding | Verdict |
|---|---|
| A roll call never closed after a change of node key | [Y11](742-an-answer-with-the-old-node-key.md), fixed |
| A long stall after a restart with a node key that some validator had not heard of, twice | [Y10](741-a-node-key-that-nobody-knows-yet.md), open. The search now waits until all have committed the request |
| A long stall after two restarts | [Y12](743-two-restarts-and-deaf-attackers.md), open. A new node key is no longer combined with another restart |
| A stall of over 15.4 s after one restart with a new node key, in a bare quorum | The six seconds of its start, a Byzantine turn, and further waits after the close, which were not traced. Such a restart now counts as an outage for those six seconds. A power loss does not, as before |
| A halt after a roll-back, four times | The trial's own mistake. The victim had lost the key with which it had answered a roll call, and so [counted against the third](../SECURITY.md#the-limits) in the next epoch, though it had voted again in the old one |

No roll-back led to a second signature, and no retired key cost a seat. No planted bug was tried to show that the search would find either.
`search::a_strategy_can_change_keys_frame_a_validator_and_roll_one_back` shows that the faults are really injected.
