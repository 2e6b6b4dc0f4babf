# E209. Java never sent a bundle again unless a caller asked

**Found by** a tester of whole deployments. A bundle that met an outage stayed unpaid, and pinned its sender's floor.

**Cause.** Only `outcome()` sent it again.

**Fix.** The bundler repeats it after every error that is not final, until the client is closed. [Q306](Q306-a-declined-bundle-was-given-up.md) is the same mistake in the other SDKs.

**Test.** `BundlerTest.aBundleThatWasDeclinedIsSentAgainThoughItsCallersHaveGone`.

**Cost.** One callback for each bundle.
