# V401. A home that had joined with `--token-file` was refused its turn

**Found by** a tester of the fixes to trust and to `spare`.

**How it showed.** The first step of three runbooks exited 1.

**Cause.** The fix of R319 takes only `own.token`, and that profile names `joining.token`.

**Fix.** For a turn, the command uses the `own.token` beside that one.

**Test.** `a_home_that_joined_with_a_given_token_uses_its_own_for_a_turn`.
