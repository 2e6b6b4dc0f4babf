# S604. Each run of `queue resolve` tried a payment that version 3 cannot settle

**Found by** a reader of L502's fix, as a lead.

**How it showed.** A payment of 2^63 was queued under protocol version 2. After the move, each run sent a set for it, which the ledger refused.

**Cause.** The resolver tries such a payment alone, since version 2 settles it, and the command starts a new resolver in each run.

**Fix.** Under version 3, the command leaves out any payment that is above the limit of a set. An SDK's `Resolver` knows no version, and forgets the payment once it has learned of the refusal.

**Test.** `test_a_payment_that_version_3_cannot_settle_is_not_tried_after_the_move`, in `sdk/faults`.

**Cost.** None.
