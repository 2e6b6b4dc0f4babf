# 200. F2: a stranger ran a validator out of file descriptors

**How it showed.** A stranger kept the client threads busy with refused calls, and knocked on the peer port. Within seconds the node held 20,000 descriptors, failed to
open a file, and exited.

**Cause.** An evicted handshake was only aborted, and an aborted task keeps its socket until its runtime next turns to it. Nor was any bound compared with the
limit on open files.

**Fix.** A socket counts until it is closed, and accepting waits meanwhile (`runtime/pending.rs`). At a start the limit is divided (`runtime/descriptors.rs`): half of it, up to
6,144, is kept for the store and the peers' links, and the bounds on strangers, the admin port and `max_clients` shrink to fit the rest.

**Test.** `an_evicted_socket_counts_until_its_busy_runtime_has_closed_it`, and `strangers_cannot_take_the_descriptors_that_the_store_needs` on a real process with a limit of 400.

**Cost.** Under a limit of less than about 17,000, a node takes fewer than the default 8,192 clients, and says so. In a flood, new connections wait in the kernel's queue.
