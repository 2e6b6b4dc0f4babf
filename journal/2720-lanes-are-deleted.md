# 2720. Lanes are deleted

## The problem

Lanes were a second way for requests to reach the validators: a hub in each site spread batches, and the leader sent only their names. They were off by default, since they cost 4 to 22 ms of the median and up to 16% of processor time ([1301](1301-lanes-against-one-leader.md)).
They had an open bug (K228), five messages, three lies, a family of seeds and about 2,400 lines, and every change to ordering had to keep them working.

## The options

| Option | Verdict |
|---|---|
| Keep them for narrow links between sites | They relieve only the leader's link, and nobody has run short of that. A starved hub delays a third of all clients, which gives the same p99 as a starved leader |
| Delete them | Chosen. The last commit that has them is 3335fcb7 |

If the leader's link ever binds, it is simpler to send each shard once, to a relay in the leader's own site, which passes it to the other sites.

## What stays compatible

The other messages keep their tags, so a node of wire 8 is understood byte for byte while its lanes are off. One that has them on loses its link, with an error that names the setting.
To ignore its messages would have been worse: its blocks would have got no votes, and nothing would have said why. `lanes = false` is still accepted, because 486dc0ef wrote it into every `[tuning]` table.

The simulator's digests are the same before and after for 199 seeds of 200, once the two milestones of lanes are left out of the numbering. The other has as many actions, and a trace with the same messages at the same times.
A leader now sends its block before the other subsystems hear of it, which can reorder the actions of one step.
