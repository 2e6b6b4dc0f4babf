# 211. F10: a stream outlived the revocation of its token

**How it showed.** A connection showed one token, and then followed the log with another, as a gateway's does. The stream went on after the second was revoked.

**Cause.** A connection belonged to its first credential, and watched only that.

**Fix.** Each credential that a connection shows has a session of its own there, with its own count, memory and credit. The connection is closed when any of them ends.

**Test.** `a_stream_ends_with_its_own_token_on_a_connection_that_showed_another_first`.

**Cost.** The other callers on a gateway's connection must retry after a revocation.
