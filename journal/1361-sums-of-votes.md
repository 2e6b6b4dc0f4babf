# 1361. Sums of votes by site, and a way round them

**Problem.** Every collector and the leader read every seat's vote ([1272](1272-collectors-by-site.md)). At 1,000 seats and 20 confirmed blocks a second that is 40,000 messages a second at eleven machines, and each seat sends 400.
The machines that we could borrow passed about 25,000 messages a second when they were nearly full, for all their validators together. So we did not try the old routes on them: those figures are arithmetic.

| Option | Messages for one QC at the busiest node, with five sites of 200 | Verdict |
|---|---|---|
| Every vote to every collector | 1,000 in, 200 out | Kept up to 256 seats, where it is a step quicker |
| Collectors bundle the shares, without adding them | 230 in, 230 out, and 200 KB | Nobody can be blamed for a false share. A collector could frame its whole site, at a pairing each |
| Groups by seat number, which all agree on | Fewer | A group spans the world, so each of two rounds takes one more long hop |
| A tree with groups of 32 in each site | About 100 | Each level waits for stragglers and pays a pairing. With 1,280 seats at most, two levels are enough |
| **Each site's two collectors exchange verified sums** | About 230 in, 240 out | Chosen |

So the cost at a collector follows the size of its site, and every other seat sends two votes and gets two QCs. A vast committee in one site, or one that declares none, gains nothing: its votes go to the leader.

A collector sends a sum 6 ms after two thirds of its site have voted, and again after 12, 24 and 48 ms while it grows. A QC needs four of five sites, so most sums are used before they are whole.

## What liars can do

A QC from sums is verified like any other, so no rule of voting has changed, and nor have the models. The question is time. With a third of the stake Byzantine, some site of five has no honest collector in 45% of the views.

**The leader solicits, and the voters do not decide.** The first design had a voter fall back when it saw no QC. But a Byzantine collector can show its site a QC and hide it from the leader. And in an overload every voter would fall back at once.
So the leader asks everyone, once in a view, when a block has had no QC for half a timeout. It then counts single votes, apart from any sum. With every sum lost, no view fails, and no payment waits 2 s in a committee of 60.

**Sums that overlap cannot be added,** since a QC's bitmap counts nobody twice. One seat of any stake could tell each site that it is there, vote in all, and so send every view to the fallback.
Collectors see each other's sums, so each leaves out a seat that another site has named too (`every-site`). A Byzantine collector can still spoil its view with a true sum that overlaps the rest, but collectors are drawn by stake, and only theirs count.

## The same way for other messages

| | Before, at 1,000 seats | Now |
|---|---|---|
| A TC of up to 55 KB | The next leader sent 999 copies ahead of its first block | It sends ten. Collectors pass it on from opposite ends of their sites |
| An empty block, and its QC | 999 copies each | Ten each. A QC that commits entries still goes to all, unless a later block will carry it |
| Answers to the roll call | A million messages in one moment | One for each seat and leader. Summonses are the only way in which others hear an answer, and begin after five eighths of the grace |
| Signatures on the checkpoint | A million messages, inside the pause | About 12,000. All to all follows after a second, so the close still needs nobody in particular |
| Overdue lists | A million messages after any stall of 1.5 s | Seats take turns, from 4 s on |
| Votes that are sent only to be seen | A million messages in one moment of each minute | 17 a second from each seat. Each site makes its own QCs, so being in one no longer puts that off |

**Shards.** A valid shard was short enough to send to every seat within 4 MiB, which is 4 KB at 1,000 seats, or some 1,200 shards a second at 30,000 transfers. Relays serve only their sites, and stop at 4 MiB in any case. So at most 256 seats count now.

**Not built.** With `lanes` on, the leader still sends each block's names to every seat. Hundreds of small seats that send false shares still cost a collector two pairings each, once in an epoch.
