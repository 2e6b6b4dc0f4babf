# K223. A misspelt label or host widens who may pass for an endpoint

- **Found by** the author of [1041](../1041-a-label-is-read-or-refused.md). Both halves are now reproduced.
- **Cause.** A line that is no label is a comment, and an endpoint with no label gets the common authorities or the system's.
- **Fix.** **It is open.** Refusing lines that end like `host:port` would refuse OpenSSL's own text, which has times and hex dumps. A misspelt host cannot be told from the label of an endpoint that the profile does not use. Both end only if authorities need a label of their own, which refuses files that are valid today.
- **Test.** `misspelt_labels` has two, which are expected to fail.
- **Cost.** None yet.
