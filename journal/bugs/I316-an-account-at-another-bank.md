# I316. Details for a watched account at another bank stopped the inbox

A tester of the ISO 20022 fixes found it. The error asked for the key of another bank.

**Cause.** Whatever the gateway could not open was taken for a missing key.

**Fix.** That holds only at the accounts of its own bank. Elsewhere the event has no details for it.

**Tests,** in `gateway/iso_doubts.rs`: `details_for_a_watched_account_at_another_bank_do_not_stop_the_inbox`.

**Cost and limits.** It takes two cached look-ups, and only when opening fails.
