# 1360. A thousand real validators

**The question for many machines.** No run had more than 500 real validators, and that one gave no verdict. A million sockets and 23,000 threads do not fit on one machine.
Do 1,000 validators in five regions connect and commit, what does each spend when idle and under load, and which step of a handover fails first?
