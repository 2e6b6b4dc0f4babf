# 264. T5: strangers put one another out before any could answer

**How it showed.** A node has eight places for strangers, and each that dialled took the oldest. When a committee of 150 dials once a second, a visit lasts about 50 ms, and
showing a checkpoint takes more than a round trip. So at full size a validator whose peers had left could stay behind. One address with fresh keys could also be all of the
64 strangers that are asked in a second.

**Cause.** Nothing protected a visit, or bounded how often a place changed hands.

**Fix.** A visitor keeps its place for two seconds, which dialling again does not prolong. Only a source that holds at least two more places than the caller's loses one sooner.

**Test.** `a_whole_committee_that_dials_at_once_leaves_each_visitor_time_to_answer` and `one_address_cannot_bring_in_fresh_keys_without_end`.

**Cost.** Whoever has eight addresses can still compete for every place, and so delay the node.
