# G217. Renaming a caller freed its keys

**Found by.** A tester of the gateway.

**How it showed.** The caller kept its token, repeated a paid order, and paid again.

**Cause.** Keys belonged to the name.

**Fix.** Keys and tags belong to the caller's `id`, which by default is its name. A gateway does not start if a token has come under another name with no `id`. If the token or the store is new too, a like order under the same key of a caller that has gone gets 409.

**Test.** `gateway::forgetting::a_renamed_caller_pays_no_key_again_and_two_callers_keep_their_keys_apart`.

**Cost.** Each order reads one more row for each caller that has left the configuration and has orders in the store.
