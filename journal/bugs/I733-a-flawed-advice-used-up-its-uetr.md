# I733. A flawed advice or copy used up its UETR

**Found by** a tester of ISO 20022.

**How it showed.** A payment with the instrument `ADV` and a malformed element was rejected for good, and so was the true payment after it. The same happened to a copy whose mark was in the first of two business headers.

**Cause.** `ADV` was looked for only once the transaction's form had passed. Only the last header was kept.

**Fix.** Both marks are looked for before the form is judged, in every header.

**Test.** `a_flawed_advice_or_copy_leaves_its_name_to_the_true_one_too`.
