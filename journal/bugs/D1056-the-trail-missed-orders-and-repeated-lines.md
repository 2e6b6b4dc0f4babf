# D1056. The audit trail missed orders, and could repeat lines

**Found** by a tester of deployment, and in part by its builder. The trail had no key of a batch, only the first 1,000 UETRs of a message, and none if the caller hung up. When the disk filled during a write, the lines that had fitted were written again.

**Cause.** The orders came to the trail with the answer. A failed write was repeated whole.

**Fix.** A route names its orders before it sends them, and further lines take those beyond 1,000. A write takes the lines that it has finished out of the buffer.

**Tests.** `gateway::service::the_trail_names_every_order_of_a_call_even_if_its_caller_hangs_up`, and `a_line_that_was_written_before_the_disk_filled_is_not_written_again` in `serving`.
