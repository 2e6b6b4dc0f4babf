# M1105. A copy of a home held the key that vouches for its report

**Found by** a second reader of the fixes for [N722](N722-a-stolen-home-reports-in-a-disaster.md) and [Q901](Q901-a-thief-reuses-an-endorsement.md), by reading. No release had it.

**Cause.** A report counts under protocol version 4 if the key that it offers has signed it, and the cosigner has endorsed that key. A home whose own checkpoint was older stored the key without its mask, so that a rollback would work. A thief could use that in two ways.

- The home was behind a network at version 4. A copy that was made after its report could sign another report of the same disaster.
- The network was below version 4, and the recovery seated the key. Any backup then had it, and the endorsement in the public report never expires. So it could sign a report in a later disaster, under version 4.

**Fix.** The offered key is always stored masked. That alone would leave the second way, since a seated key loses its mask below version 4. So a report from below version 4 also carries no endorsement.
Leaving the endorsement out would not do alone either. A home that catches up and reports again keeps its key, and would then publish the word for it.

**Cost.** The operator of a survivor that has not seen the move to version 4 must run `disaster vouch`. A node that has reported cannot go back to 0.3.0 until it has voted again.

**Tests.** `the_key_that_signs_a_report_is_stored_masked_under_any_version`, and on real processes `no_cosigner_vouches_for_a_report_from_before_version_4`.
