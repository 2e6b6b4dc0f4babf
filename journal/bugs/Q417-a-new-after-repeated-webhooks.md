# Q417. Replacing a webhook's `after` delivered everything again

**Found by** a tester of the gateway.

**How it showed.** 23 events made 44 deliveries.

**Cause.** The stored progress was a number and `after` a place, and any place is larger.

**Fix.** The webhook goes on from its number, and holds each event's place against `after`.

**Test.** `a_webhook_goes_on_from_its_number_though_the_upgrade_gives_it_an_account_or_a_new_after`.

**Cost.** None.
