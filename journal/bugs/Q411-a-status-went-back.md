# Q411. A status went back from `ACSC` to `ACSP`

**Found by** a tester of the gateway.

**How it showed.** A pacs.002 with `PDNG` came just after the one that accepted.

**Cause.** Its answer came from the stream as far as that had come.

**Fix.** It catches up first.

**Test.** `a_status_never_goes_back_and_a_respelled_recall_comes_once`.

**Cost.** Such a message waits for the endpoints.
