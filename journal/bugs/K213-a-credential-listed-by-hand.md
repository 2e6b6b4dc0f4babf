# K213. A credential that was listed by hand outlived its bank's removal

**Found by** a tester of the ledger's rules and the API, from a caveat in the changelog.

**How it showed.** One bank listed another's digest with no `--member`. After that bank's removal it still got 200.

**Cause.** A line that named no member was let in for good, and the command only remarked on it.

**Fix.** The command demands `--member` or `--own`. [An older line that names nobody](../1802-a-config-line-has-a-member.md) is refused while any member stands removed.

**Test.** `a_removed_member_loses_its_access_at_every_node_with_no_edit`, and `a_credential_from_elsewhere_is_listed_only_with_its_owner_and_a_bank_is_invited_only_once_admitted`.

**Cost.** An operator must tie each older line, the bank's own too.
