# R318. `spare` counted a seat that had been evicted

**Found by** a tester of the operator's tools and their fixes.

**How it showed.** The evicted validator voted on until the close, which then left three seats with one of them stopped.

**Cause.** The sum was of the sitting committee alone.

**Fix.** An evicted seat is left out. The rest are still held against the sitting committee's quorum, which is the larger.

**Test.** `a_seat_that_was_evicted_makes_no_other_spare`.
