# G404. After the upgrade, a webhook began its backlog again at each hitch

**Found by** a tester of the gateway's fixes. Release 02233261 did not have it.

**How it showed.** A receiver that was sometimes busy got the same 20 events five times, and no later one.

**Cause.** The fix of Q406 stored no progress among the events with no number.

**Fix.** It stores that after each.

**Test.** `a_webhook_goes_on_from_its_number_though_the_upgrade_gives_it_an_account_or_a_new_after`.

**Cost.** One commit for each such event.
