# 1950. Where the gateway's added time went

**Problem.** Three runs of `bench/gateway` at fed3ac95 had a p50 of 64, 121 and 88 ms, against 64, 50 and 55 for 02233261. At ccca70f8 three runs had shown no cost. The first guess was that a later fix had added a wait.

**What was tried.** The changes between those commits add nothing to the path of an order. So both sides were run six times alternately, at cb0c0930, on a quiet machine with 32 cores.

| | cb0c0930 | 02233261 |
|---|---|---|
| µs for a JSON payment, each with its run's p50 in ms | 164 (62), 164 (66), 166 (69), 166 (75), 168 (72), 169 (77) | 152 (52), 158 (56), 159 (57), 161 (60), 167 (75), 169 (78) |
| µs for a pacs.008 at the payer, the median | 781 | 748 |
| At the payee | 563 | 507 |

**Finding.** There is no added wait. Both commits lie on one curve: at this rate the four cores are over four fifths busy, and each µs of work adds about 1.5 ms. The fixes cost about 6 µs, or 4%, which is within what the machine varies by from run to run.
The payee of a pacs.008 costs 11% more. That was not traced.
