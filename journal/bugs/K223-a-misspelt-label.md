# K223. A misspelt label or host widens who may pass for an endpoint

- **Found by** the author of [1041](../1041-a-label-is-read-or-refused.md).
- **Cause.** A line that is no label is a comment, and an endpoint with no label gets the common authorities or the system's.
- **Fix.** All three SDKs refuse a line of two words whose first is one slip from `endpoint`. Two slips then leave the word, the URL or that likeness. They also refuse an endpoint with no label if some label is one slip from its host: a character more or less, or two that have changed places. The same goes for a label with its host and another port.
- **What stays open.** A wrong digit or letter in the host, or more slips than one.
- **What we tried.** Python's SDK was made to refuse every endpoint with no label in a file that has any. That catches every slip, and refused 14 of the 17 sound files of `sdk/files.json`. The rule for ports refused none.
- **Why no rule can do it.** Take a file with a label for `bank-b`, and a client of `bank-a`. Either the label is misspelt, or `bank-a` has a public authority's certificate and founding wrote the file.
  The client has the same input in both cases. To tell them apart, the system's authorities would need a label of their own, and every home that was founded without it would stop at the upgrade.
- **Test.** `misspelt_labels`, whose test of a wrong letter is expected to fail, and `sdk/faults/test_labels.py`.
- **Cost.** Of two true endpoints that share a host or are one slip apart, both need a label if one has.
