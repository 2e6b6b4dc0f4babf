# 207. M10: rotating observers grew a validator by 10 MiB a minute

**How it showed.** A member added and removed observers, and each sent one answer to the roll call. All were kept until the epoch ended.

**Cause.** Answers were kept by node key, and a member can have any number of keys in turn.

**Fix.** They are kept by member, ten at most, which is room for its node key, a waiting one and all its observers. A node's answer in another member's name is dropped.

**Test.** `answers_are_kept_only_from_the_nodes_of_members`, and `rotating_observers.rs`, which runs for minutes and only when asked.

**Cost.** None.
