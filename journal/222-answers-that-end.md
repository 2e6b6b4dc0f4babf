# 222. G15: calls ran for minutes past their deadline

**How it showed.** A list of four million accounts cost a proved read for each. In Python one receipt with 3.6 million refusals blocked the event loop for 11 s.

**Cause.** Lists and answers were bounded only by 16 or 24 MiB.

**Fix.** A list of accounts has at most the 1,000 that an honest node sends. In Python a receipt or a balance is at most 512 KiB, a page 3 MiB, and any list 65,536 items.

**Test.** `long_list.rs` and `test_endless_answers.py`.

**Cost.** None. Each proved read of a list still has the whole deadline, so that an honest page can be read over a slow link.
