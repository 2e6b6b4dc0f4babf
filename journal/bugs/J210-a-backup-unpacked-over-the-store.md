# J210. A backup that was unpacked over a folder store paid keys again

**Found by** a tester of what the gateway assumes of its databases.

**How it showed.** The gateway started with no warning, and five repeated keys each made a second payment.

**Cause.** The backup brought back the old manifest, and the newer journal stayed. Fjall replays every journal that it finds, so the store had the newest counter and lacked the orders in between.

**Fix.** [A folder store proves that it has all its commits](../1800-a-folder-store-proves-itself.md), and this mixture is refused.

**Test.** `an_old_copy_with_a_later_journal_is_refused_and_each_copy_opens_by_itself`.
