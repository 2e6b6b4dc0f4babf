# 1560. A node that was paused in the middle of a message blamed its caller

**How it showed.** `a_busy_stream_speaks_at_once_after_a_long_pause_and_loses_no_call` failed on an idle machine, after passing several times on the same commit. The stream ended with "the call was not sent whole within 20 s".
We had seen that test fail before, on a very busy machine, and had put it down to the load without reading the message.

**Cause.** A node gives a caller 20 s to finish a message. If the node is stopped after it has read half of one, the timer is due as soon as the node runs again, and fires before the socket is read. No call was lost, since the SDK opens a new stream, but a caller without the SDK got a false reason.

**Fix.** The node counts the wait in steps of a second, so a pause of any length costs one step. The SDK already counts a validator's silence in that way.

**Test.** `a_pause_of_the_node_in_the_middle_of_a_message_is_not_held_against_the_caller`, on a virtual clock.
