# 148. I3: one wrong digit in a key locked a bank out for good

It covers the governors' keys of K31 too.

**How it showed.** `member rotate-operator-key` signed 64 of 64 keys with one wrong digit. After one of them, no key could act for the member. It also took the content of a secret key's file.

**Cause.** The ledger stored any 32 bytes.

**Fix.** Operator, recovery and governor keys carry a [proof of possession](147-proofs-of-possession.md). `keygen` prints it after the key, and every option that takes such a key demands and checks
it, those of `genesis founder`, `genesis assemble` and `apply` included. `genesis.json` has no such proofs: the commands that make it check them.

These proofs name no role or member, unlike a node key's. Naming another's signing key takes nothing from its holder, so there is nothing to front-run: a request names its sender, nothing looks a member up by such a key, and a member that
copies an operator key only lends its stake to that operator's approval of a disaster plan, which it could have signed itself. And the proof can be made with the key,
offline or in a hardware module, before the bank has a number. It does not catch an operator who pastes another real key.

K31 also had approvals to replace a governor's key count again if that key came back. Replacing a governor now ends them.

**Tests.** `a_key_with_one_wrong_digit_gets_no_role`, `a_key_that_is_mistyped_secret_or_zeros_is_refused_before_anything_is_signed_or_founded` and
`an_approval_to_replace_a_key_does_not_count_again_when_that_key_returns`.

**Cost.** 64 more bytes in four requests and in an admission, and a printed key of 193 characters. `keygen --json` still has the bare `public_key`.
