# 144. I4: anyone could sign for a key of zeros

**How it showed.** A bank named zeros as its recovery key, to have none. A stranger then became its operator with signatures of 64 zero bytes, and emptied the account of a client whose key was a placeholder.

**Cause.** Under ZIP-215 anyone can sign for a point of small order, and the ledger took such a key for any role. A proof of possession does not help, since anyone can make that too.

**Fix.** `PublicKey::has_small_order` knows the 14 encodings. The ledger refuses them for every role as `WeakKey`, a genesis may have none, and a voting key with such a half proves no
possession. The verifiers are unchanged.

**Tests.** `a_key_that_anyone_can_sign_for_gets_no_role`, `no_genesis_has_a_key_that_anyone_can_sign_for`, and `every_encoding_of_a_point_of_small_order_is_known`, which holds the table against
the curve's arithmetic. The planted bug is `a_key_may_have_small_order`.

**Cost.** One new refusal.
