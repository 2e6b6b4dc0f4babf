# 862. BUG: K52, repeats of a header refill a sender's bucket

It came with [the allowance](615-a-leader-reads-all-that-is-forwarded.md), and was found by reading.

**How it showed.** A validator with a backlog was over 160 blocks behind in one long term, and a liar repeated old headers to it. It forwarded its whole window, 1.68 MB, where its bucket allowed 1.47.
The window bounds the excess, and no link was seen to be held up.

**Cause.** Each header that was admitted refilled the bucket for its leader. A node that far behind evicts its lowest certified block at once, and admits it again each time that it comes.

**Fix.** Only the first header at each height of the present view or the next refills it.

**Test.** `allowance::repeats_of_a_header_add_nothing_to_what_a_node_may_forward`.

**Cost.** None.
