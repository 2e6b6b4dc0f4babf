# 875. V70: `submit` called a payment failed that its idempotency key had made

The neighbour of [V54](603-a-key-that-was-told-to-sign-again.md).

**How it showed.** A transfer with an idempotency key ended with status 4, and said to `submit` the file that it left. Another request took its sequence. `submit` then exited with 1 and said to sign again,
although a rerun with the key could pay, or had paid. Whoever followed that advice paid twice. A file from `--sign-to` did the same.

**Cause.** A lost sequence is final for the bytes and not for the key, and the file did not say that there was a key.

**Fix.** Such a file has the field `has_idempotency_key`. If its sequence was taken, `submit` exits with 4, and says to run the first command again. The SDKs leave no such files.

**Test.** `a_file_that_lost_its_sequence_does_not_call_the_payment_under_its_key_failed`.

**Cost.** A new field, which an earlier command rejects. The signature does not cover it, so whoever adds it turns a status of 1 into 4, and whoever takes it out loses the warning.
