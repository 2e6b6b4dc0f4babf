# 2861. The staying leader on many machines

**The question.** One machine runs five validators, and there a leader that stays has not lowered the worst window. It cannot run 150 at the main job's rate, nor 24 through a surge to 450,000 a second.
Do the staying leader, the new index and the higher limits hold there with objections on and everything that a bank runs, and what then sets the worst wait?
