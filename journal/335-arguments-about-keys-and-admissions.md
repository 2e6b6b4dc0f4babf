# 335. What was argued about keys and admissions, and what held

It settles the first half of K31. None of these needed a change.

| Doubt | Finding |
|---|---|
| The proofs of operator, recovery and governor keys name no role or member, so anyone can copy one from the log | A copy gives its holder more, and takes nothing. A request signs its sender, so none can be replayed in another role. Nothing looks a member up by such a key: the command demands `--as`. Governors are looked up by key, but no two share one, and only a majority sets it. A disaster plan counts every member that has the approving key, so a copy hides no approval. In a dispute, a thief who takes the owner's new key first hands the member back. No document prints a key with its proof, to be pasted as a placeholder |
| A mistyped governor's key ends a threshold of n of n (K31) | `ReplaceGovernor` and `genesis assemble` both [demand a proof](148-a-mistyped-key.md) |
| Old approvals count again for a governor's key that returns (K31) | A replacement drops them. It finds them by their texts, and a text is kept as long as any approval of it is live |
| The 16,384th admission | A ledger was filled to the limit. The next `Admit` is refused with `TooMany`. Payments and closes go on, and a member that has left can return. Only the governors can use a place. It stays [a stated limit](../docs/reference/ledger.md#limits), since no place is ever freed: thirty new banks a day would reach it in eighteen months |
| A snapshot that is given a new node key only observes at first, and might overlook its own later signatures | It finds them once it stands in, in each of 40 seeds. `a_snapshot_that_is_given_a_new_node_key_still_finds_that_it_was_rolled_back` keeps one |
