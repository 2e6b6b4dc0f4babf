# 147. B6: one member could veto every admission

Also found as E2.

**How it showed.** The first approval of an admission puts the newcomer's node key on the log. Any member, even a slashed one, then named that key as its own next node key or
as an observer's, and every later approval was `KeyInUse`. It did the same with each new key: 24 times of 24.

**Cause.** Node keys are exclusive, and the ledger gave one to whoever named it first.

**Fix.** `RotateNodeKey`, `AddObserver` and `Admit` carry the key's own signature on its role and its member, or for an applicant its operator key
(`protocol/src/possession.rs`). A proof that is copied from the log holds for nobody else. The ledger checks it in one place, before it performs any request, and refuses
with `KeyNotProved`. That gives the sender a receipt with the reason, and an audit checks it again. The command checks before it signs.

The proof names no network, because the state does not know its network's id. So a node key must not be shared between networks in which one member number means two banks.

**Tests.** `one_member_cannot_keep_every_newcomer_out_by_claiming_its_node_key` and `no_member_can_veto_an_admission` now have the attacker send the proof that it copied, and keep their
assertions. `a_proof_holds_only_for_the_use_and_the_member_that_it_names` tries every proof in every place. The planted bug is `new_keys_go_unchecked`.

**Cost.** 64 bytes and one verification on the executor for each such key, and none for a payment. A motion's slot grows from 10 records to 14. There are two new refusals, and a node key that is
not made by `apply` needs `keygen --for`.
