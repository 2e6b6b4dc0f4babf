# D1052. One caller's token file held up every revocation

**Found** by a tester of deployment. While one token file could not be read, or had another caller's token, a caller that was taken out stayed in, and so did a token that was deleted.

**Cause.** Such a file failed the whole reading of the callers, and the fallback to the last sound settings read the same file.

**Fix.** A mistake in a token file is a complaint about that caller alone.

**Test.** `gateway::reloading::a_mistake_in_one_callers_token_file_holds_up_no_revocation`.
