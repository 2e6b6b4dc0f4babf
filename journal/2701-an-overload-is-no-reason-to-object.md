# 2701. An overload is no reason to object

## The problem

A first trial let a node object when a request of its own had waited too long. On real machines that lost most of what a staying leader gains in a surge.

## Why

In a surge, requests wait under any leader. So every node objects, the leader goes after its short term, and the pipeline empties. The queue is then longer, and the next leader meets the same objections at once.
An objection also stops the view's budget from growing, just when more is needed. So one late moment can bring back rotation for as long as the queue lasts.

We confirmed this by switching off the credit that is described below, which leaves the trial's rule.

| The simulator, nine seats | Rotation | Any long wait is a reason | Busy time is credited |
|---|---|---|---|
| 40,000 a second, twice the capacity: settled; views | 21,100 | 20,700; 8 | 23,100; 1 |
| The same, on uneven machines | 18,900 | 20,200; 9 | 19,900; 3 |
| The links are the limit | 17,800; 15 | 16,700; 9 | 18,400; 8 |
| The first leader is three times slower: views | | 7 | 2 |

On real processes, six validators took a surge from 10,000 to 90,000 a second, which is near their capacity. With the credit, nobody objected in three runs, and the worst p99 was 402 to 440 ms.
Without it, two runs were the same. In the third the nodes found their requests late under three leaders in a row, and the p99 was 712 ms, which is worse than rotation's 504 to 608.

## The rule

A node cannot see the leader's queue, and must not believe what it says. But it knows how busy the leader keeps **it**.
A wait counts against the leader only as far as the node had time to spare. A leader that keeps it busy for three quarters of the time runs up no debt, and one on a slow machine leaves it idle, and goes.

Something else may limit every leader, such as the links. So the demand is halved each time that a leader fails it, and comes back slowly. That took the third row from 17,600 to 18,400.
Liars that lead in a row cannot lower it below two thirds of what a leader has lately achieved.

A busy leader could still leave one member out. So a node also objects if it gets less than a third of its share of the blocks, or if the first request on its overdue list is not placed.

## What did not work

Objecting when a later request of ours overtook an earlier one. An honest leader lets light requests pass heavy ones, and four nodes objected in one overload.

## What is left

- Where the links are the limit, views still change about every 1.5 s, and some fail. That is half as often as under rotation, but the network does not settle on one leader within twelve seconds.
- On uneven machines the credit gains nothing in rate. It only spares the changes.
- After a surge to 450,000 among six simulated seats, one node objected when the load had ended, because the leader's pace was still slow.
