# S905. Questions about halves lost every race

**Found by** a tester of the fix for [S702](S702-an-old-key-in-no-imported-outbox.md). It was never released.

**How it showed.** Six processes with an outbox each paid 40 new keys on 8 threads, for a client with halves. In two runs, 20 of 480 keys were unknown long before their deadline. For a client with no halves, none was.

**Cause.** A question waits for a proof of the sequences, and an order does not, so other hosts' orders take its sequence first. It gave up after 17 tries.

**Fix.** It goes on until the call's timeout has passed too.

**Test.** `test_a_question_about_a_keys_half_outlasts_many_lost_races`.
