# 196. D10: one block can have more effects than any message holds

**How it showed.** A member can make one block clear hundreds of replay windows. A sync whose effects spanned that block hung, since every answer was too long for a link.

**Cause.** A server always sent at least one block's effects, and a client begins a new pass only when told that they are gone.

**Fix.** Effects that do not fit in a message are reported as gone. The next pass starts after that block, and fetches only the pages that differ.

**Test.** `one_block_with_more_effects_than_fit_in_a_message_does_not_stop_the_copy`.

**Cost.** Each such block, which takes over a hundred million requests to prepare, costs the syncs that are under way a new pass.
