# K223. A misspelt label or host widens who may pass for an endpoint

- **Found by** the author of [1041](../1041-a-label-is-read-or-refused.md).
- **Cause.** A line that is no label is a comment, and an endpoint with no label gets the common authorities or the system's.
- **Fix.** All three SDKs refuse a line of two words whose first is one slip from `endpoint`. Two slips then leave the word, the URL or that likeness. They also refuse an endpoint with no label if some label is one slip from its host: a character more or less, or two that have changed places. The same goes for a label with its host and another port.
- **That left** a wrong digit or letter in the host, or more slips than one. No rule can tell a misspelt label from a missing one: with a label for `bank-b` and a client of `bank-a`, the client has the same input in both cases.
- **Second fix.** If a file has any label, each `https` endpoint needs one, and the line `authorities: system` names the system's authorities. `join` and founding write that line. The guesses at a misspelt host are deleted.
  We had dropped this rule once, because it refused 14 of the 17 sound files of `sdk/files.json`. It now comes with an upgrade step, and the error gives the lines to add.
- **Test.** `misspelt_labels`, and `sdk/faults/test_labels.py`.
- **Cost.** An authority above the first label no longer counts for anyone, so it must be copied below each label that needs it.
