# Q304. A moment with a wrong clock erased the page's flows for the rest of the day

**Found by.** A tester of the clients and the gateway.

**How it showed.** One site's clock was two days ahead while a page was open. Both sites then showed 3.00 sent, of 123.00.

**Cause.** The stored sums dropped slots and skipped events by the gateway's clock, and nothing counted them again.

**Fix.** A slot is dropped only when a payment comes over 26 hours later, by the ledger's time.

**Test.** `a_slot_is_kept_until_the_ledger_is_over_a_day_past_it_whatever_the_clock_says`.

**Cost.** The first count also looks up the other account of each old payment.
