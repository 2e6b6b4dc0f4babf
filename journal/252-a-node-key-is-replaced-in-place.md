# 252. S3: a validator that lacked some history could not replace its node key

**How it showed.** A validator was filling in its history, as a newcomer does for days. Its bank replaced a stolen node key by the runbook. The node then had no vote, and the thief kept the seat's link, until the history was whole.
An archive that could not be read had the same effect.

**Cause.** Since [J5](146-a-seat-moves-with-its-answer.md), a node whose key waits answers only once it holds the history, because its answer shuts out the node that it replaces. Here it is that node.

**Fix.** A node that has the seat's voting key does not wait.

**Test.** `a_validator_that_lacks_the_history_replaces_its_node_key_in_place`, in `sim/tests/scenarios/new_node_keys.rs`.

**Cost.** None. A bank that copies `keys/` to an empty machine moves its seat there without the history, as it always could under the old node key.
