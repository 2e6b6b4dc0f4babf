# S603. A credential that most banks had dropped looked like an outage

**Found by** a tester of the connections, as a lead.

**How it showed.** The client was told only that too few endpoints were up, although all were.

**Cause.** Since S422, an endpoint that once took the credential still counts, and the error did not name that reason.

**Fix.** In all three clients, the error also says that the other endpoints must take the credential. It does not say which of the reasons holds.

**Test.** `test_the_last_endpoint_that_lets_a_client_in_is_not_believed_alone`, in `sdk/faults`, now reads the error too.

**Cost.** None.
