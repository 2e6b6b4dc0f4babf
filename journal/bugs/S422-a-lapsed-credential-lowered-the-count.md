# S422. With a lapsed credential, the one endpoint that still took it was believed alone

**Found by** a tester of the clients, in the code.

**Cause.** Endpoints that reject the token are not counted, since a credential may be listed at only one bank. Once it had lapsed, every honest node rejected it, and a forger was all that was left.

**Fix.** In a profile of over two endpoints, one that has ever taken the credential still counts. `NAME.owners-E` keeps that between runs. A credential that had lapsed before the profile first used it cannot be told from one that only one bank lists.

**Test.** `the_only_endpoint_that_still_takes_a_lapsed_credential_does_not_vouch_alone`, and a scenario of `sdk/faults/test_vouching.py`.

**Cost.** If most banks drop a credential on purpose, its profile must drop their endpoints.
