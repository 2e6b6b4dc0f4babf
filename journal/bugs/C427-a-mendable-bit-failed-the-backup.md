# C427. One mendable bit in a public volume's header failed `backup`

**Found** by a tester of the fixes to the history. Every receipt was served meanwhile. The fix of U407 had caused this, so no release has it.

**Cause.** The header was read without its parity.

**Fix.** A volume that fails is read again through its parity.

**Tests.** The test of two public archives in `safe_copies`.

**Cost.** None.
