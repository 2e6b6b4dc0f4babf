# C501. Members vouched for public volumes without parity or a bridge

**Found** by trying a tester's lead, in a test of the store. A member counted all of an archive as checked although a volume had no parity.

**Cause.** Members compared only the volume itself.

**Fix.** A member passes a new volume only once the archive also has its intact parity and bridge. It does not check that those were made of the true bytes, nor look for a waived volume's bridge.

**Test.** `a_member_vouches_for_no_volume_that_lacks_its_parity_or_its_bridge`.

**Cost.** Each member reads each new volume's parity once. The archived position stands still while a publisher runs 02233261, which uploads no bridges.

One older test had a member vouch for volumes of the first release that had no parity. It now requires that once the publisher has added it, and forbids it before.
