# I214. A read of the inbox hung while a validator was silent and transfers went on

**Found by.** A tester of the ISO 20022 connector.

**How it showed.** With one validator paused and a transfer each second, a call with `wait=1` had no answer after a minute.

**Cause.** The read ended only on a page with no events. Each attempt to catch up took three seconds, in which another came.

**Fix.** It catches up once, notes the last cursor, and ends when it has read that far.

**Test.** `an_empty_read_of_the_inbox_ends_while_an_endpoint_is_silent_and_transfers_keep_coming`.

**Cost.** None.
