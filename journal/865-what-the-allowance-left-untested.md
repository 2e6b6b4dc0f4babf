# 865. BUG: K20, liars within their allowance, and a seat that a crowd keeps behind

Journals [615](615-a-leader-reads-all-that-is-forwarded.md) and [617](617-answers-that-all-come-too-late.md) admitted three things without a test. Two are **open** parts of [K20](199-a-crowd-on-eight-cores.md), and no fix was tried for either.

- **Liars that keep within their buckets.** Ten validators share four cores that are five times slower than the table of costs. Three censor, and each forwards 2,000 forgeries a second to every honest one, which is half of its allowance.
  A transfer waited for 17 s. The bucket counts bytes, and a forgery costs two signature checks for 68 of them. Counting requests would limit honest transfers as much.
  `load::censors_that_forward_many_forgeries_within_their_allowance_hold_no_transfer_up` is expected to fail, and passes with ten forgeries a second.
- **A seat that no quorum needs.** Under 12,000 transfers a second on such a host, three times slower, a seat that restarted votes again in five seconds. Beside three crowding members it was further behind after twenty than at the start.
  That is the price of [serving such a seat slowly](616-a-crowd-comes-back-in-a-lull.md) while processors are short. `load::so_it_does_beside_a_crowd` is expected to fail.
- **Restarts** were not seen to overdraw. A node that has restarted forwards nothing in an outage, and otherwise the leaders' payloads pay for what it sends.
  `allowance::nor_do_restarts_in_quick_succession_while_the_others_commit` restarts one thirty times in nine seconds, each time with a new backlog.

## An attack on K40, K41 and K42

None of these held up an honest link: a pause of a minute for a validator that then reads at 8 Mbit/s; backlogs of 4 MB at each of eight observers, beside two validators' backlogs, with slow processors and with links of 50 Mbit/s;
and a hundred leaps of a sender's clock in an outage, of 90 or 400 ms, which are too small to be noticed. Observers whose links stood still were held up, which [journal 860](860-a-link-that-stood-still.md) fixes.

## The planted bug `one_members_turn_fills_a_job`

Its named test had stopped catching it. With the bug, the near victim's transfer only took 2.7 s in place of 1.5. By reading, that is because a long term has again waited for the requests of its opening since 17e1f292. The scenario with a distant victim was made for that,
but the overdue lists hid the bug there. `sieges::one_large_members_turn_does_not_fill_the_job_of_a_distant_member` now also runs without the lists, fails with the bug, and is the named test.
