# E204. A folder store that lost one file deleted its orders

**Found by** a tester who followed other testers' leads.

**How it showed.** Without `orders/keyspaces/1/current` the gateway started, and after one more restart it paid old keys again.

**Cause.** Fjall takes such a keyspace for one that was half made, and deletes it. The next start replayed the last journal into a new one.

**Fix.** The files whose absence makes fjall begin anew are looked for before it opens anything, so the tables stay. A database is made under another name, so that none is ever half made.

**Test.** `a_database_that_lacks_a_file_is_refused_and_is_whole_once_the_file_is_back`.
