# L211. A new key for the overseer refused every sealed payment in flight

- **Found by** a tester of the ledger. A payment that was signed just before the motion was `wrong_recipients`.
- **Cause.** A member had two keys, and the overseer one.
- **Fix.** If the name stays, the key before counts until the next `SetOverseer`. The directory is unchanged, and lists only the new key. This takes [protocol version 3](../1821-protocol-version-3.md).
- **Test.** `version_3::details_for_the_overseers_key_before_are_taken_until_the_next_motion`.
- **Cost.** A sender can still seal to the old key, so the overseer must keep it. If it is lost or stolen, the governors rotate twice.
