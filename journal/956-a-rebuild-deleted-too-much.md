# 956. BUG: R40, a rebuild of the index deleted all that shared its disk

Older than [R32](832-a-stray-folder-in-the-index.md), which gave it one more way to happen.

**How it showed.** `statements/` was a disk of its own, and also held a backup and an archive. The index was found damaged, and its rebuild deleted both. So did `trust renew --home`, if it set the data aside.

**Cause.** The rebuild deleted everything but `lost+found`. The renewal did not spare even that, which only root can enter.

**Fix.** Both delete only the names that the key-value store uses: `keyspaces/`, `*.jnl`, `lock` and `version`. A link under such a name is deleted, and not followed.

**Tests.** `a_rebuild_deletes_nothing_else_that_is_on_its_disk_or_behind_a_link` and `only_the_index_is_deleted_from_a_disk_that_it_shares`.

**Cost.** The index knows those names. If the library changes them, the tests of a rebuild fail. Whatever is put inside `keyspaces/` still counts as the index's.
