# 832. R32: a stray folder in the index ended the node at every start

[641](641-a-bad-bit-in-a-manifest.md) left it.

**How it showed.** A folder in `statements/keyspaces/` whose name was not a number made the key-value store panic, and a release build aborts on that. The same went for one among a keyspace's tables, or named like a journal.

**Cause.** The library asserts that it made all that it finds.

**Fix.** The index looks for such folders and links before it opens the store, and takes one for damage. So it is built again, which deletes the stray folder too.

**Test.** `no_stray_folder_or_link_ends_the_node_or_outlives_a_rebuild`.

**Cost.** One rebuild. The check knows the library's layout of folders. If that changes, the tests find a sound index refused.
