# S905. Questions about halves lost every race

**Found by** a tester of the fix for [S702](S702-an-old-key-in-no-imported-outbox.md). It was never released.

**How it showed.** Six processes with an outbox each paid 40 new keys on 8 threads, for a client with halves. In two runs, 20 of 480 keys were unknown long before their deadline. For a client with no halves, none was.

**Cause.** Each new key races twice for a sequence, once for its question and once for its order. A question gave up after 17 tries.

**Fix.** It goes on until the call's timeout has passed too. The same two runs then left 11 of 480 unknown, since an order also gave up after 17 races.
Each of six hosts wins about one race in six, so up to one order in 20 loses 17 in a row. Orders and imports now go on in the same way, and so does the command under an idempotency key.

**Tests.** `test_a_question_about_a_keys_half_outlasts_many_lost_races`, and `a_key_goes_on_racing_until_its_timeout`.
