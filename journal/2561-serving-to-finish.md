# 2561. Serve laggards to finish, on an advance

Closes [R702](bugs/R702-many-laggards-never-catch-up.md), and revises [1010](1010-serve-a-newcomer-faster.md).

**The problem.** On separate machines, 130 small validators of 150 were down for 18 s at 25,000 transfers a second, and never caught up. A tester put counters in the simulator. Each laggard replayed 1,390 entries a second.
A server gives five times the log's rate, so with equal shares it can carry five laggards, and here it had 6.5. Waste took most of even that: a page of 682 entries was charged at five times its size, three pages in four were
copies, and 96% of requests went to other laggards. Removing waste only moves that cliff. Somebody must finish, and so become a server.

## The design

1. **The front.** Every second read goes to the member that has asked from the latest position. That needs no new message, so laggards of the last release gain too, and all servers roughly agree on who is first.
2. **The front is an advance.** Its reads are charged to the member in the same fair queue, so over time nobody gets more than an equal share. An advance is four times the least gap that the member has claimed, and 8 MiB.
   After that, four bytes in ordinary turns earn one at the front. Liars together then have at most a fifth of a server in advance, which is 40% of the front.
3. **One queue for history and state.** Both refuse what has waited for 600 ms, or exceeds a peer's bound, with an explicit "not now". On a link of wire version 8, that goes as the old answer of a peer that is behind.
4. **Whole pages.** A range is 4,096 entries in any committee. A replay begins with four, doubles them in each round up to 48, and halves them when a page is late.
5. **The rate counts what is sent,** or half of what is read if that is more. Its default cap is 512 MiB/s, which is five times a log of 500,000 transfers a second.
6. **A page is asked of a peer that says that it can vote.** Once it is overdue, one request in four may go to any peer.
7. The switch to state sync measures the gap to the log's head, and a replay logs its progress.

| Considered | Why not |
|---|---|
| Three reads in four for the front, with no bound, as in the tester's trial | A liar that asks for the last page for ever would leave a besieged newcomer a quarter of its share |
| Long turns in each server's own order, which nobody can lie about | Not built. A turn must be as long as the gap, which brings the claim back. Turns that double do not converge beyond nine laggards for each server |
| Each entry at the front only once for each member | Not built. A liar could still take the log's rate from every server, and five liars all of it |
| Twice the rate while someone is at the front | Not built. It would halve the load at which laggards can fill a gigabit link |
| Entries as one more kind of request of state sync | Not built. The servers now share their queue, but the fetchers still differ as [1530](1530-what-the-servers-and-fetchers-share.md) says, and wire version 8 would have needed the old messages anyway |

## Wrong guesses

- **That repaying an advance was enough.** The first version gave a new advance as soon as the last was repaid. Nine liars then took turns at the front for good, and the honest member got 9.5% of the server: its equal share, and no front.
  That is harmless to one newcomer, but brings the cliff back for many laggards. Hence the earning at one for four.
- **That whole pages cost nothing on a narrow link.** `a_replay_from_many_peers_over_a_narrow_link_is_not_sent_each_page_many_times` failed with eight ranges, and then with four. A page that takes seconds is asked for again at any lull
  in its arrival, and each new range began without a back-off. It now inherits the last one's, which a late page raises to what it needed.

## Figures

All are from the simulator, with toy signatures and sites that are 80 ms apart.

**The full case was run for one seed, and not for the ten that were wanted.** Each simulated node keeps its log in memory, so that run took 21 minutes of processor time and over 44 GB. Ten seeds were run with the load
and the serving rate both at an eighth. All of these runs came before a range inherited the last one's back-off, which acts only after a late page.

| 130 of 150 validators are down for 18 s | All are level after | The worst second's p99 |
|---|---|---|
| 25,000 a second, seed 0 | 17 s | 516 ms |
| 3,125 a second and 4 MiB/s, seeds 0 to 9 | 14 to 15 s | 425 to 526 ms |

```sh
testing/sim/variants/fast load --validators 150 --stakes 39000$(printf ',39000%.0s' {1..19})$(printf ',1692%.0s' {1..130}) \
  --rate 25000 --seconds 64 --until-level 2 --warm-up 1 --round-trip-ms 80 --local-round-trip-us 2000 --threads 2 \
  --link-mbit 1000 --cache-mib 1024 --large-state --tune copy.far_entries=400000000 --seed 0 \
  --event "1000,kill,$(seq -s' ' 20 149)" --event "19000,start,$(seq -s' ' 20 149)"
```

For an eighth, use `--rate 3125 --clients 200 --accounts 10000`, and add `,serve_history_mib_per_second=4` to `--tune`. The value of `far_entries` stands for a state that is too large to sync.

**What each change gains.** A scratch build switched one off at a time, with one seed. Twenty of 23 validators were down for 6 s, at 1,600 transfers a second and 1 MiB/s.

| Without | All are level after |
|---|---|
| Nothing | 18 s |
| The front | None of the twenty is, after 45 s |
| Asking peers that can vote | None is, and there are twelve times as many requests |
| The refusal after 600 ms | Nine are, after 45 s |
| Counting only half of what is read | 27 s |
| Whole pages, with 682 entries in their place | 20 s, with three times as many requests |

At half that load the other changes suffice, and the front only brings 11.7 s down to 9.2. So the first scenario that we wrote passed without it, and its load was doubled.
A scenario with eight liars passed without the bound too, since those liars also served. It was dropped, and only unit tests now hold the bound.

**On real processes,** with a debug build, the tester's twenty of 23 validators at 800 a second were all level within 20 s. Before, none was after 90 s.

**Cost.** A member that is not at the front gets as little as half of its equal share, until those before it have finished or used their advances. A server's disk may now read twice its rate.

**Not measured.** No replay ran beside a log of 500,000 a second. Unit tests show only that the rate follows it, and that a replay widens enough for servers that answer in 80 ms.
