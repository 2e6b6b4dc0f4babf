# Q406. A webhook stopped for good if its caller gained an account at the upgrade

**Found by** a tester of the gateway.

**How it showed.** Nothing was delivered again, and `/health` was 200. Release 02233261 did not have this fault.

**Cause.** The fix of G314 refuses a number behind which some events have none, and advises reading from 0. A webhook could not.

**Fix.** It delivers the rest of the numbered events, then those with no number, and then goes on by places.

**Test.** `a_webhook_goes_on_from_its_number_though_the_upgrade_gives_it_an_account_or_a_new_after`.

**Cost.** See [G404](G404-a-webhook-began-again.md).
