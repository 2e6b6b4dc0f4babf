# S424. Restarting a hardware module ended the host program's own sessions

**Found by** a reader of the fix of [Q308](Q308-a-key-could-not-be-opened-again.md). While the token of an SDK's key was away, each signature logged the program out of the module's other tokens.

**Cause.** `C_Finalize` is for the whole process.

**Fix.** No SDK restarts a module while the process is logged in to a token in which the SDK has opened no key. Python's binding does not give a session's state, so it looks for a private object. A session with no login is not noticed.

**Test.** `a_token_that_is_away_ends_no_session_of_the_host_program` in Rust and Python, and `WithOwnToken` in Java's `KeysTest`.

**Cost.** Such a program must be restarted if its module, like SoftHSM, finds a token that came back only when it is initialised again.
