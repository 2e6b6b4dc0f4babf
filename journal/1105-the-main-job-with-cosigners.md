# 1105. The main job without the throttle, and with cosigners

**The question, written before the runs.** With [the throttle gone](1010-serve-a-newcomer-faster.md) and [a cosigner for every validator](1071-a-cosigner-for-every-validator.md), is the main job's
worst-window p99 under 650 ms, with every newcomer seated? It was 12,545 ms at 1b93e7e4. One machine cannot say: 150 validators at 30,000 transfers a second need over 120 cores, and it was on
crowded machines with 2 GB of state that 30 newcomers fell behind by themselves. So the set-up is the earlier one, 36 machines of eight cores and three for the load, and there are three runs.
