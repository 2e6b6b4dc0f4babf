# K223. A misspelt label or host widens who may pass for an endpoint

- **Found by** the author of [1041](../1041-a-label-is-read-or-refused.md).
- **Cause.** A line that is no label is a comment, and an endpoint with no label gets the common authorities or the system's.
- **Fix.** All three SDKs refuse a line of two words whose first is one slip from `endpoint`. Two slips then leave the word, the URL or that likeness. They also refuse an endpoint with no label if some label is one slip from its host: a character more or less, or two that have changed places.
- **What stays open.** A wrong port, digit or letter. `bank-a` and `bank-b` may be two banks, of which one has a public authority's certificate, and founding writes just such files. To end that, the system's authorities would need a label of their own, and every home that was founded so would stop at the upgrade.
- **Test.** `misspelt_labels`, whose third test is expected to fail, and `sdk/faults/test_labels.py`.
- **Cost.** Of two true hosts that are one slip apart, both need a label if one has.
