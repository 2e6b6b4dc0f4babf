# 223. F13: a statement went unanswered for over five seconds

Also F14.

**How it showed.** A page of 100 entries from a healthy archive took 7 s. Under a stranger's flood of 300 Mbit/s, any call could take longer.

**Cause.** The five seconds applied to each of a page's calls on the replica, and began only after the wait for credit. Strangers could make any number of calls.

**Fix.** A page is sent after 4.5 s with what it has, and a call's five seconds include its wait for credit. [F1's fix](201-one-refusal-for-a-stranger.md) bounds strangers.

**Test.** `a_page_is_sent_in_time_with_what_it_has`, in `padded_blocks.rs`, and F1's.

**Cost.** A slow page is shorter.
