# S905. Questions about halves lost every race

**Found by** a tester of the fix for [S702](S702-an-old-key-in-no-imported-outbox.md). It was never released.

**How it showed.** Six processes with an outbox each paid 40 new keys on 8 threads, for a client with halves. In two runs, 20 of 480 keys were unknown long before their deadline. For a client with no halves, none was.

**Cause.** Each new key races twice for a sequence, once for its question and once for its order. A question gave up after 17 tries.

**Fix.** It goes on until the call's timeout has passed too. The same two runs then left 11 of 480 unknown, so this is only a part.
An order still gives up after 17 races, as it always has, and its error says to call again with the same key.

**Test.** `test_a_question_about_a_keys_half_outlasts_many_lost_races`.
