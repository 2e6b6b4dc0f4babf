# 908. O11: one restart stalls a starved bare quorum for over 10 s

**Open.** It costs time, and no answer is wrong.

**How it showed.** [790](790-waits-on-a-starved-machine.md) has the first run. The run of [907](907-a-burst-on-a-starved-host.md) on one core showed it again, with 11.1 s.

**Cause.** The nodes' logs account for it.

| Seconds | Spent on |
|---|---|
| 2.0 | From the last commit until the node had opened its store |
| 6.4 | [The wait](../docs/internals/protocol.md#recovery) for the absent seats' reports |
| 1.5 | The second view that it sits out. The others wait for its whole timeout, which is longer where processors are short |
| 1.5 | One more view, which timed out too |

If the node had answered a roll call before the restart, it sits out two views of the next epoch as well. That took 3 and 4 s more, after the close had been committed.

**No fix was tried.** The wait and the two views keep a machine that was rolled back from undoing a receipt, and a starved host needs its longer timeouts.

**Test.** `load::one_restart_stalls_a_starved_bare_quorum_for_under_ten_seconds` is expected to fail, with about 19 s. The test before it has the same restart on a quick host, and passes with about 8.
