# K1151. A leader that entered its view late earned more than its voters allowed (fixed)

**Found by** a tester of [3220](../3220-liars-among-150.md), by reading, and then in the simulator.

**How it showed.** Four validators settled 300,000 transfers a second, and one objected to every leader. The next leader was paused for 200 ms as its view began, which is too short for a timeout.
It served well at first. Then nobody voted for its blocks, and the view failed, with a gap of 385 ms. No answer was wrong.

```sh
testing/sim/variants/fast load --stakes 10 --rate 1000 --burst 1:3:300000 --cpu-percent 10 --cache-mib 1024 --accounts 20000 --clients 400 \
  --warm-up 3 --seconds 4 --event 1000,lie,0,object --event 995,pause,1 --event 1195,resume,1
```

**Cause.** A leader earns budget at the start of its term, whoever objects. Each node counted that time from its own entry into the view, and voters allowed a quarter more. Among four seats that quarter is 60 ms.

**Fix.** A voter counts from the first block that it sees in the view, by when the leader has surely entered it. A Byzantine leader gains no bytes, since it earns nothing before that block. The same run now has no timeout, and the p99 of that second is 25 ms where it was 421.

**Test.** `a_voter_lets_a_leader_earn_for_as_long_as_that_does_however_late_it_entered_the_view`, which fails without the fix.
