# 183. H2: a validator that was down while its peers were replaced refused the new committee

**How it showed.** The present committee dialled it, and it hung up on them for ever. When one more validator failed, nothing committed with 73% of the stake up.

**Cause.** It admitted only the keys that its own checkpoint and ledger named, and later checkpoints came only over links.

**Fix.** A node that has had no link to a quorum, or whose ledger has been stalled, for two seconds accepts eight strangers. (A first version asked
only whether a quorum had answered its challenge, which retired peers can do and then fall silent.) It asks them for checkpoints beyond its own, and
serves them nothing. It follows what they show after three seconds, unless two conflict, which is a conflict like any other. A stranger's place goes to the next when all are taken,
beginning with the address that holds the most.

**Test.** `a_validator_that_was_down_while_all_its_peers_were_replaced_votes_again`,
`a_validator_whose_retired_peers_hide_the_close_learns_of_it_from_strangers`, the tests of both `strangers.rs`, and `a_stranger_is_heard_only_on_request_and_is_no_peer_until_it_is_admitted`.

**Cost.** Such a node takes three seconds for each eight epochs. While it listens, anyone can make it hold eight messages and verify 64 false signatures a second, and a flood from
many addresses can delay it.
