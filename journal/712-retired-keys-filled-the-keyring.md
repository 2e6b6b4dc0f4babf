# 712. W32: retired keys filled the keyring, and stopped the validator

**How it showed.** In a long run of [W27](628-challenges-reset-the-time-of-failures.md)'s attack, with epochs of five seconds, the validator that was kept behind stopped after about 3,000 epochs:
"storage was asked to save more than a slot holds". The attacker was the only faulty one, and without its votes the rest were no quorum.

**Cause.** That validator answered every roll call with a fresh key, and signed no checkpoint. A checkpoint that was only heard retires a key and does not erase it, so the keyring grew in every epoch, until it passed 1 MiB.
This is by reading, and the figures agree: each key takes 387 bytes with its answer, so 2,700 fill it. It takes short epochs.

**Fix.** Only the oldest 256 retired keys are kept. Erasing a key is always safe. They are kept in case the checkpoint that retired one was forged, and a forged history retires the true key first.

**Test.** `keys::retired_keys_do_not_pile_up_without_limit_and_the_oldest_stays` in `consensus/tests/rules`. The run that showed it takes ten minutes, is not among the tests, and was not repeated. A like run was made later: a validator that got no block and no entry answered 3,000 roll calls, then caught up, and a bare quorum that needed it saved a transfer.

**Cost.** A validator that holds 256 retired keys, and is only then led into a forged history, needs a rekeying close after its digest. No format changed.
