# 364. V12: an idempotency key paid twice through a link to the profile

What [162](162-one-place-for-the-outbox.md) left of G1.

**How it showed.** A job ran once beside the profile, and once in a folder with a symbolic link to it.

**Cause.** The outbox was beside the name that was given.

**Fix.** Following the link would be no cure: a link that is pointed at a new release's folder would then move the outbox. So a key is taken through a link only if both
places have the same outbox. Otherwise nothing is signed, and the status is 4. The SDKs take the folder from their caller.

**Test.** `an_idempotency_key_pays_once_when_run_again_through_a_link_to_the_profile`.

**Cost.** Whoever links a profile must link its outbox too. A copy or a hard link is another profile.
