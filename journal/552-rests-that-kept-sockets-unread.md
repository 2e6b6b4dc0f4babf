# 552. O4: on a starved machine, the clients' thread rested for seconds without polling its sockets

[415](415-a-silent-port-after-a-start.md) has the run. Starvation set it off, but the fault was the node's.

**How it showed.** After a restart about 1,200 calls went unanswered for 8 s. The few answers came in bunches, a second or two apart, and the reloader's two timers of one second took 7.7 s.
The handshakes do not explain that: 1,100 calls that dial at once cost the clients' thread 0.2 s of processor time, and in another run of the script none of 34 starts cost it over 0.26 s. No thread has a low priority,
and the account index is opened on another.

**Cause.** When jobs wait for a processor, a clients' thread rests for up to 50 ms whenever it has run out of tasks. If another thread wakes a task during the rest, Tokio runs that one without polling sockets or timers,
which it then does only at every 61st step. So they waited for up to thirty rests, or 1.5 s, and a call on a new connection needs several polls. It takes a node with one such thread, which is one of up to four cores,
and a wake-up in every rest. An account index that catches up after a start gives those, by turns from the replica and from its own thread.

**Fix.** After each 50 ms of rest the thread spawns a task that yields, which makes Tokio poll.

**Test.** `a_thread_that_is_woken_in_every_rest_still_attends_to_its_sockets_and_timers`. A timer waited for 30 rests, and may now wait for two.

**Not shown.** The failed run did not record its rests, so this cause is inferred from its timing. The script does not fix the timing, and passed when it was run again without the fix.

**Cost.** One empty task for each 50 ms of rest. While rests are at their longest, an idle thread wakes twenty times a second.
