# 368. K31: two like requests from a hardware module differed by only 16 bits

The second half of K31, which [099](099-keys-in-modules.md) left.

**How it showed.** Of 2,000 requests that an external key signed with one operation, sequence and deadline, dozens had the same bytes. A node that suggests a used sequence could
then pass an earlier payment's receipt off as the new one's.

**Cause.** A module's signatures are deterministic, and a deadline that the caller gives has room for only 66 ms of noise.

**Fix.** A request may have a nonce of eight bytes after its deadline. The Rust `Signer` writes one for an external key, and no longer moves the deadline. Python and Java have no external
keys, and only read it.

**Tests.** `like_requests_with_one_deadline_differ_though_a_module_signs_them`, `test_a_nonce_may_follow_the_deadline` and its like in Java. The vectors have an entry with one.

**Cost.** The format of a request has a new optional field. Requests without it have the same bytes as before.
