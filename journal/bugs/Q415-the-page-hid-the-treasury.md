# Q415. The treasurer's page showed no limits while a treasury could sweep every account

**Found by** a tester of the gateway.

**How it showed.** Its limits read "none".

**Cause.** The overview left the treasury out.

**Fix.** Each account has a row for it.

**Test.** "positions, flows, holds, the queue and limits are shown to the cent", in a browser.

**Cost.** None.
