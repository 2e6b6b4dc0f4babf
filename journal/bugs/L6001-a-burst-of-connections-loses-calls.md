# L6001. A burst of new connections loses calls at a gateway

**Open. Found by** running `bench/gateway --rate 20000` beside release 0.4.0. It has no marked test.

**How it shows.** The load opens up to 4,000 connections from one address in its first moments. The gateway closes some before it has answered, and the load stops with "connection closed before message completed".
It failed in every run on this code, and in one run of one at 50ad08cc. The same load passes with the program of 0.4.0. No answer is wrong, and a caller that repeats its call is safe. But the benchmark of JSON gives no figures.

**Cause, by reading.** `Listener::serve` lets as many connections wait in its `Lobby` as there is room for callers. But it then hands them to a `PendingConnections` of only `most.pending` places, which aborts an earlier one whenever it is full. A connection leaves that only once its task has read a credential, so a busy gateway evicts callers whose calls have already arrived.

**Fix to try.** Wait for a place, and evict only a connection that has had its turn to be read.
