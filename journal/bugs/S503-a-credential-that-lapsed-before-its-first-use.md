# S503. One endpoint vouches alone if the others never took the credential

**Found by** a developer who followed a tester's lead.

**How it showed.** Three of four endpoints shut a client out before its first call. All three clients then believed the fourth alone.

**Cause.** An endpoint that rejects the credential counts only if it once took it ([2100](../2100-who-may-vouch.md)).

**It is open.** A credential that only the client's own bank lists gets the very same answers, and such profiles work with 02233261. No rule can serve them and refuse this one. To deceive the client, the fourth must also hold a quorum's retired keys.

**An attempt.** To count every endpoint of a profile that has three or more was built in Python. It passed the marked test, and failed `test_endpoints_that_reject_the_token_do_not_count`, which is such a profile. To ask the ledger whether it lists the credential cannot help, since only the fourth endpoint would answer.

**Test.** `test_one_endpoint_is_not_believed_alone_if_the_others_shut_a_client_out_before_its_first_call`, in `sdk/faults`, is expected to fail.
