# G5020. A caller that was renamed at an export paid its keys again (fixed)

**Found by** a tester of the gateway, in release 0.4.0.

**How it showed.** The gateway moved to a new network with its caller under a new name. The repeat of an old order was paid.

**Cause.** The roll of callers has each id in an entry of the log. An export carries only tags, so nobody counted as having left.

**Fix.** Each id is also spelled in tags, one for each bit that is set, and one of the whole id, which shows that none is missing. The new network reads the id back, and all is as without an export. That covers a waived entry of the roll too.

**Cost.** About four tags for each character of an id, once. A start takes one more round of consensus only if its store is new to a roll that exists. At its quota a gateway only warns.

**Test.** `a_caller_that_is_renamed_at_an_export_pays_no_key_again`.

**What failed.** The first form asked, spelled and confirmed in three rounds before the first order. On a busy machine that order then outlasted its wait in three tests.

**The other design.** One tag with a hash of the id is cheaper. But it shows only that some caller is missing, and not whose tags to ask about. The gateway would have to refuse every order until the operator acts, in the middle of a disaster.

**What is left.** An export that was made before any gateway of this release had started has no spelled ids.
