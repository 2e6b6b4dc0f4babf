# S902. Python said of a paid key that no sequence was used

**Found by** a tester of the Python SDK. It was never released.

**How it showed.** A key with sealed details had paid. A rerun while the signer was down raised the signer's own error, such as `KeyUnusable`, for which the guide says that no sequence was used.

**Cause.** To compare details takes a signature since [C703](C703-an-outbox-confirms-a-guess.md). The outbox rightly called the key unknown, but Python replaced any failure that quoted the signer's error with that error.

**Fix.** It replaces only `KeyUnusable`.

**Test.** `test_a_paid_key_is_unknown_and_not_unsent_while_its_signer_is_down`.
