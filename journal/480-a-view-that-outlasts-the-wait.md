# 480. T30: a view that outlasted a start's wait for timeouts forked the log

It was found by attacking the fix of [T10](342-a-forgotten-qc.md).

**How it showed.** As in T10, but timeouts were long, as they are after failed views or by an operator's choice. The Byzantine leader simply waited two seconds. The rolled-back validator then timed out with too low a QC,
and only after that was the second honest voter shown the block. It had been heard all along, and a cut of one second was then enough to replace a transfer that had a receipt.

**Cause.** The wait ended after two seconds whatever was heard, but an honest validator can vote for as long as its view lasts.

**Fix.** The two seconds run from the last message of a seat whose timeout is missing, and the validator pings the seats before they end. A Byzantine seat could prolong that for ever, so it ends
two seconds after the ceiling on a turn, counted from when the validator entered the view. The rule still only delays a timeout by a bounded time, so the models are unchanged.

**What remained.** The ceiling is the validator's own, about four seconds. The others' is higher if they have longer settings, or if leaders with a third of the stake have needed more. [594](594-a-view-of-any-length.md) has closed that.

**Tests.** In `old_keys_disk.rs`: `nor_does_it_in_a_view_that_lasts_over_two_seconds`, and `a_seat_that_is_heard_and_never_times_out_costs_a_start_no_more_than_a_dead_one`.
In T10's test the Byzantine leader had itself kept to the new rule, and it no longer does.

**Cost.** If a seat answers pings and signs nothing while a needed validator starts, the view lasts six seconds and not two. It could already cost as much by sending no report, and the two do not add up.
