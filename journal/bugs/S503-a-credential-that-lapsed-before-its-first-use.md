# S503. One endpoint vouches alone if the others never took the credential

**Found by** a developer who followed a tester's lead.

**How it showed.** Three of four endpoints shut a client out before its first call. All three clients then believed the fourth alone.

**Cause.** An endpoint that rejects the credential counted only if it once took it ([2100](../2100-who-may-vouch.md)).

**Fix.** Every endpoint of a profile counts, in all three SDKs. The error names those that reject the credential.

**Cost.** A credential that only the client's own bank lists gets the very same answers, so no rule can serve that profile and refuse this one. Such a profile must now name only that bank, which makes plain whose word it takes. The changelog has the upgrade step, and `join` writes one endpoint for a plain token.

**Test.** `test_one_endpoint_is_not_believed_alone_if_the_others_shut_a_client_out_before_its_first_call`, in `sdk/faults`. The tests that such endpoints do not count, in Python and Java, now test the refusal.
