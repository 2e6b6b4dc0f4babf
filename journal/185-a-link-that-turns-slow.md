# 185. C5: a validator whose link turned slow never had a request placed

**How it showed.** One round trip went from 4 to 450 ms. Each of that validator's requests then reached a leader whose term had just ended, and so did its `close`.

**Cause.** A node sends copies ahead by the shortest round trip that it has ever seen. Progress rested on that guess being right.

**Fix.** It no longer does: [overdue lists](184-overdue-lists.md) need no estimate of distance. They place only about eight requests a second, so [the guess now follows the link](292-a-distance-that-follows-the-link.md) too.

**Tests.** `slow_link.rs`. A quarter of the simulator's seeds now turn links slow.

**Cost.** That of the lists.
