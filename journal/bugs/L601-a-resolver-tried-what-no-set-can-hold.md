# L601. Each run of a resolver tried payments that no set can hold

**Found by** the engineer who fixed [L502](L502-payments-that-no-set-can-hold.md), as a lead.

**How it showed.** A network of 02233261 queued five payments of 2^63, and moved to protocol version 3. Each run of `queue resolve` then sent five sets that were refused, and would have for a week.

**Cause.** Version 2 settles such a payment and version 3 does not, but no resolver knew which version was in force.

**Fix.** All three resolvers read the version from the closing entries that they follow. After the move they leave out each payment or deal that is above the limit. It stays listed until it expires, and its sender can cancel it.

**Tests.** `what_no_set_can_hold_is_not_tried_after_the_move_to_version_3`, in each SDK. The case on real processes now sends no such set, and still settles the payment behind them.

**Cost.** One more pass over the queue in each search.
