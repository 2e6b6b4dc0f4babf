# 1560. A node that was paused in the middle of a message blamed its caller

**How it showed.** `a_busy_stream_speaks_at_once_after_a_long_pause_and_loses_no_call` failed on an idle machine, after passing several times on the same commit. The stream ended with "the call was not sent whole within 20 s".
We had seen that test fail before, on a very busy machine, and had put it down to the load without reading the message.

**Cause.** A node gives a caller 20 s to finish a message. If the node is stopped after it has read half of one, the timer is due as soon as the node runs again, and fires before the socket is read. No call was lost, since the SDK opens a new stream, but a caller without the SDK got a false reason.

**Fix.** The node counts the wait in steps of a second, so a pause of any length costs one step. The SDK already counts a validator's silence in that way.

**Test.** `a_pause_of_the_node_in_the_middle_of_a_message_is_not_held_against_the_caller`, on a virtual clock.

## The same test failed a second way

With that fixed, 683 calls were refused with `NO_QUORUM` as the pause ended. After an absence of 30 s a node asks the committee again, and a call may wait half a second for that. Calls that had come just before the pause had used theirs up, and the quorum answered only 18 ms later.
The replica already notices such a pause, and now gives the calls that it holds their whole wait afresh. `a_call_that_came_just_before_a_pause_has_its_whole_wait_after_it` shows it. The test of real processes then passed 60 times of 60, run side by side.
