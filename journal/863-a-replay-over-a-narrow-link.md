# 863. BUG: K50, a replay over a narrow link is sent each page many times

This fixed it for a replay of one range. [Journal 1261](1261-an-answer-that-is-still-arriving.md) closed the rest.

**How it showed.** A validator on 8 Mbit/s fell behind under 200 of the largest requests a second. Then the quorum needed it, and nothing was saved for the rest of the run, while its link was full. No link was held up by the allowance.

**Cause.** Part of that wait cannot be avoided: 20 s of that load are 180 MB, and the validator cannot vote until it has them. But it replayed at a sixth of what its link carried.
A page of 1 MiB takes a second there, and a peer was given about that long or less before the next was asked. Every peer answered, so the next page waited behind the copies of the last. The back-off began anew with each page.

**Fix.** The back-off is kept for the next page of the range, until one comes in time. A peer whose page came late does not keep the job.

| A validator on 8 Mbit/s has missed | Before | After |
|---|---|---|
| 27 MB in one range, at a round trip of 80 ms | 162 s, 151 pages for 27 | 38 s, 32 pages |
| The same within one site | 261 s, 256 pages for 28 | 66 s, 61 pages |
| 19 MB of single transfers, in eight ranges at once | 69 s, 109 pages for 25 | 69 s, 110 pages |

**Test.** `load::a_replay_over_a_narrow_link_is_not_sent_each_page_many_times`.

**Cost.** After a late page, a silent peer costs up to four times the usual wait at once, and not only after several others.

## Still open

Eight pages at once take eight seconds on such a link, and each new range begins without a back-off. `load::nor_is_one_of_many_ranges` is expected to fail. The replay does end.

Raising the cap on the back-off to 32 changed nothing. Giving the nth range n times the timeout brought 69 s down to 60. With 3n - 2 times it took 24 s, but a silent peer then holds a range for up to 22 times as long,
and Byzantine peers can be silent at will. A late page does not show whether the node's own link or a crowded server is to blame, and the second needs just the further requests that harm the first. So that was not kept, though the scenarios of silent peers and of crowds passed with it.
