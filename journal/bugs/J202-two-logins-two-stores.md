# J202. Two logins to one database made two stores

**Found by** a tester of what the gateway assumes of its databases.

**How it showed.** Each site had a login with a schema of its own. Up to 42 of 200 keys that were repeated at the other site paid twice.

**Cause.** The table was made in the first schema of the login's `search_path`, whatever other schemas had.

**Fix.** A gateway uses the table that its login sees, and makes one only if it sees none. The table's comment, which every login can read, names its client and network. A gateway refuses to start if another schema has that comment, and to make a table beside one with no comment yet. Other clients can still have other schemas. A login that may only change rows can now start too.

**Test.** `a_login_with_a_schema_of_its_own_makes_no_second_store_for_a_client`, which also follows the advice.
