# 1320. What holds real machines back

**The question, written before the runs.** 24 validators of eight cores settle [205,000 transfers a second](1132-the-main-job-with-site-relays.md#the-peak) with no thread full, and the simulator settles 500,000. Which limit is in force?
One machine cannot say, since nine validators and their clients need about 70 cores at that rate, and real links.
