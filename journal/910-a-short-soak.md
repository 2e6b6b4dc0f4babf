# 910. The soak again, in part

`bench/large/soak` ran at fd2fe73b with seed 2, on four cores that it shared with builds.

- **Twelve minutes passed the lab's checker:** 1.4 million transfers, 12 closes, 4 newcomers seated, none unresolved. The longest wait was 4.2 s.
- **The hour was stopped after 25 minutes,** for want of disk: its archives had reached 13 GB, and need over 30. It has no verdict. The backlog had cleared after every fault.
  The highest median of the four stayers' memory was 62, 63 and 64 MiB in its three spans of up to ten minutes.

So flatness, which takes the hour, has not been judged since 5024b9a.

**`bench/overload` again gave no verdict.** With four validators on five cores and the clients on one, its ladder settled 97,000 a second, and was stopped before it had found the best rate.
A run with `--best 97073 --seconds 4` was stopped while the checker worked. It would have failed: 217,000 of 1.8 million transfers were still waiting when the drain ended.
The clients' one core may have been the limit, but that was not looked into.
[Journal 985](985-an-overload-with-cores-to-spare.md) has the later runs.
