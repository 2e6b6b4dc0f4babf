# S1002. A timeout did not end the wait for an external key

**Found by** a tester of the SDKs ([2915](../2915-testing-the-sdks-on-the-rust-client.md)). While a hardware module or a program's own signer hung, so did the call, and every other outbox of the process.

**Cause.** An outbox called the key on its caller's thread, under the folder's lock. All folders of a process took turns at one lock, since a POSIX record lock belongs to the process.

**Fix.** The key now signs on a thread of its own, and the outbox waits for as long as the call's timeout. A signature that comes later is dropped. Nothing had been stored or sent, so the same call may be repeated.
Folders take turns by their inodes, among 251, so a slow one seldom holds up another.

A `Signer` has no timeout, and still waits for its key.

**Test.** `a_timeout_ends_the_wait_for_an_external_key_and_the_same_call_then_pays_once`.
