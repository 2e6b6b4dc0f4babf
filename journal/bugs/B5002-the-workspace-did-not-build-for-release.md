# B5002. `cargo build --release --workspace` failed (fixed)

**Found by** a tester who followed the lab's guide, which begins with that command.

**Cause.** The release profile aborts at a panic, which a library inside Python, Java or Node.js must not do. So each of the three refused to compile under it.

**Fix.** Under such a profile each library is empty. It still cannot be loaded by mistake, and the SDKs' own builds use the profile `native` as before.

**Test.** The step `release-profile` of `make test`.
