# 333. S7: a validator that had missed its peers' new node keys could link to none of them

It was found by attacking the fix of [S4](253-a-third-replaces-node-keys-at-once.md).

**How it showed.** While one validator of four was down, two banks replaced their node keys in place. The fourth died, and the first came back. Three were up with whole disks, and nothing committed again. It was the
same if the first had lost its data. A rekeying close would have prevented it, but there can be only one an hour, and a Byzantine member can use that up.

**Cause.** A node let in only the keys that its own ledger named, and could learn of new ones only from nodes that it let in. From strangers it took only checkpoints, and no epoch had closed.

**Fix.** A stand-in's claim carries the signature of the seat's voting key on its node key. A node that hears strangers lets in one whose claim holds, as it would an observer, until the epoch ends. It catches up from
that peer, and its ledger then decides, as before, whether the link is the seat's. A stranger can have one claim verified each second, and [a claim waits for a hearing](530-a-retired-key-that-stands-in.md).

**Tests.** `a_validator_that_has_missed_every_new_node_key_finds_its_peers` and `a_validator_without_a_ledger_finds_peers_that_all_stand_in`, in `sim/tests/scenarios/new_node_keys.rs`.
`a_stranger_is_let_in_only_with_a_seats_signature_on_its_own_key` is in `replica/src/peers/strangers.rs`, and `cli/tests/processes/membership.rs` has the first case on real processes.

**Cost.** `StandIn` has 66 more bytes, and a signing domain. A Byzantine seat can bring four keys of its choice to a node that has lost its quorum. They share that seat's weight.
