# Q308. Python and Java could not open a hardware key again

**Found by** a tester of the SDKs. With the token back, each opening failed with `CKR_GENERAL_ERROR`.

**Cause.** The first guess was the dead session, but closing it changed nothing. SoftHSM finds a token that came back only when it is initialised again.

**Fix.** A key logs in again after a failed signature. If that fails, it finalises the module and tries once more. A count of restarts keeps other keys from using their old handles, which may by then name another key.

**Test.** `test_each_key_signs_again_once_its_token_is_back`, and the same steps in Java's `KeysTest`.

**Cost.** A restart ends the process's other sessions with that module. In Python, the keys of one module now sign one at a time.
