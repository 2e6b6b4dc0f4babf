# 1561. Who waits longest in the main job

**The question, written before the runs.** [1422](1422-the-main-job-again.md) guessed that the slowest hundredth are the clients of a starved machine. But in two of its three runs the worst window was the first. Which transfers wait over 400 ms, by second and by their home validator, and why?
One machine cannot say, since it has neither cold connections between sites nor hosts that withhold processors unevenly.
