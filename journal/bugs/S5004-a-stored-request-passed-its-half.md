# S5004. A stored request passed the imported half

**Found by** a tester of the clients. It broke P53 and P259, and is the rest of [S723](S723-a-stored-request-did-not-wait.md).

**How it showed.** The import found a paid key in the log, by its half. Another host had a tagged request of 0.3.0 for that key, sent it, and paid again.

**Cause.** A stored tag was taken to show that its signer had asked about the half. Release 0.3.0 never asks.

**Fix.** Only this process's own question counts. It remembers the answer until the key has an outcome, so a new key still asks once.

**Cost.** For a client with halves, a rerun reads its receipt first, and asks again if there is none.

**Test.** `test_a_stored_request_asks_about_its_half`.
