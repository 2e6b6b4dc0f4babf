# N301. A restored node served a revoked token, and gave a live one a final refusal

**Found** by a tester who checked a record of clients' requests. It lasted until the node had caught up.

**Cause.** The node judged tokens by whatever ledger it started with.

**Fix.** It keeps the latest credentials and expelled members in `roster.json`, outside `data/`, and goes by them while its ledger is older. Until it has caught up, an unknown signed token is told to retry. Refusing all of the ledger's tokens until then would have ended reads after a restart with no quorum.

**What is left.** A node cannot know of a revocation that it never saw, and a snapshot of the whole home takes the file back too ([L403](L403-a-snapshot-takes-a-revoked-credential.md)).

**Test.** `restored_access::a_restored_node_with_no_peer_keeps_to_the_credentials_that_it_last_saw`.

**Cost.** One small file is replaced whenever the list changes.
