# P6002 and P6004. Protocol version 4 and wire 9 had changed since 0.4.0 (fixed)

**Found by** a tester of the core, on 50ad08cc. They broke P11, P54 and P56, and were never released.

**How they showed.** A network of 0.4.0 revoked one allowance. The new audit called that sound log wrong, and an upgraded node that replayed it exited with "execution differs" (P6002).
With two validators of four upgraded, old and new nodes kept dropping their links, and transfers waited for 22 to 39 s (P6004).

**Cause.** Rules and messages had changed in place, under the numbers that 0.4.0 had shipped.

**Fix.** Those changes are now protocol version 5 and wire 10. [3410](../3410-protocol-version-5.md) lists them.

**Tests.** `old_roots/version_4.rs` replays histories of 0.4.0, and `wire-9.txt` has its messages. `release/upgrade` rehearses the rolling upgrade with the real programs.
