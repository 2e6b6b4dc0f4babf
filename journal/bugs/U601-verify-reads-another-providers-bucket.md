# U601. `verify` passes another provider's bucket

**Found by** a tester of the operator's tools. 02233261 has it too.

**How it showed.** An archive was moved to a bucket of the same name at another provider, and the copy lacked a segment. `verify --home DIR --archive s3://…` read the old provider, and exited 0.

**Cause.** A location that is spelt out takes its endpoint from the environment, and not from the home's `s3` table.

**Fix.** If the location is the home's own and the two name different endpoints, `verify` refuses, and says how to check either. To prefer the table would give the same wrong answer to an operator who checks the copy before editing the settings.

**Test.** `verify_refuses_a_location_that_the_home_and_the_environment_put_at_different_providers`.

**Cost.** None.
