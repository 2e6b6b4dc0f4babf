# 206. F4: one token held 45 times the memory that it was charged

**How it showed.** Thirty stalled streams held 1.3 GB. Each sent frames of 256 bytes, with an ignored frame of 16 KiB after each.

**Cause.** `h2` queues a frame as a slice of its read buffer, so each pinned a whole buffer. The node charged for the window, and only while a response was unread.

**Fix.** The node drives `h2` itself (`runtime/http.rs`). A call's task copies each frame out as it comes, and gives the window back only as the call reads
(`runtime/unread.rs`). What is held is charged, in place of the flat charge for the window, which is gone. Hyper could not do this: it returns the window as it hands a frame over.

A call that found no room could also find none for its refusal, and was then reset. That made `unfinished_calls_are_bounded_for_each_credential` fail now and then.
A short first frame is now covered by the call's overhead.

**Test.** `padding_between_short_frames_is_not_held` and `what_a_stream_leaves_unread_is_charged_to_its_credential` replace the unit test of the flat charge.
`a_call_that_finds_no_room_can_say_so` has the refusal.

**Cost.** One more copy of each request's bytes, which was not measured. A client that sends far beyond its credit now loses its stream once its credential's memory is full.
Between the connection's task and the call's, one turn's frames are still held uncharged. Responses in HTTP/2 have no `Date`.
