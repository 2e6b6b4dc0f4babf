# Q302. After one lost session, a hardware key signed nothing more

**Found by** a tester of the SDKs. A token was away for one signature, and the gateway then answered 503 until it was restarted.

**Cause.** The key kept one session and handle for good.

**Fix.** A failed signature logs in again, finds the key, and checks that its public half is the same. A PIN that was refused is forgotten. If the login fails otherwise, the module is restarted, as [Q308](Q308-a-key-could-not-be-opened-again.md) explains.

**Test.** `each_key_signs_again_once_its_token_is_back` and `a_pin_that_the_token_has_refused_is_not_tried_again`, with SoftHSM only.

**Cost.** The PIN stays in memory. Each signature takes a shared lock.
