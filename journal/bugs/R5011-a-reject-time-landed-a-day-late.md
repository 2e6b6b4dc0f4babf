# R5011. After the cut-off, `RjctTm` landed a day late

**Found by** a tester of the rules. Just after the cut-off, a payment had the business day's date and a `RjctTm` 8 s away. It got 24 hours more, and settled after 12 s. One moment also gave two limits in two zones.

**Cause.** `IntrBkSttlmDt` was a business day for the earliest time, and a date of the calendar for a time of day.

**Fix.** A limit is the first time after that business day's start at which its zone's clocks show it. It does not depend on the day's end, which the governors can still move. The payee's gateway goes by the same rule, so it also keeps the limit of a hold that 2f0f3bd6 placed.

My first rule was the same for `FrTm`. An existing test showed that this lets a payment settle half a day before the time that its sender meant by the calendar. So a `FrTm` must have come by both readings, and is refused until then.

**Cost.** A payment with `SttlmTmReq` has its payee's gateway read the business days. A sender that gives the calendar's date after the cut-off gets `AB03`.

**Test.** `a_time_of_day_lies_in_the_business_day_of_its_date_in_whatever_zone_it_is_written`, in `crates/iso20022/src/timing.rs`.
