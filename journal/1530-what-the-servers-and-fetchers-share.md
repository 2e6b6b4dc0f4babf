# 1530. What the servers, the fetchers and the file writers share

**Problem.** A review counted three servers, three fetchers and four stake-weighted quantiles, and hoped that one of each would save some hundreds of lines. It also found files synced by hand in ten places.

| What | Found | Decision |
|---|---|---|
| Quantiles | Five, each of which sorted seats and added up their stakes | One, `quantile.rs` |
| Servers | Each wired a fair queue to a rate, and two bounded their reads in the same way, with the same constants | One `ServingQueue`, with an instance for each |
| Fetchers | They share the peer table's record of service, and little else | They stay apart |
| Writing a file durably | Copies in the node, the command, the key files and the gateway, and several in the SDK | The crate `durable`, and one module in the SDK, which is packaged by itself |

The first two left the digests of 200 seeds equal, over 1,921,082 actions. **They saved no lines**, so that hope was wrong: the algorithms were already shared, in `flow`.

**Why not one instance of the queue.** A quorum may be waiting for a block, and seldom for a chunk. With one rate, a crowd of newcomers would delay blocks. Blocks are also shared out by stake, and history
[equally](1010-serve-a-newcomer-faster.md). A peer's second request differs too: it replaces the first for a block, displaces the oldest for entries, and is refused for chunks.

**Why not one fetcher.** It was not built. A common type would have held a map of open requests, and a hook for each row of this table.

| | Blocks | Entries | Chunks |
|---|---|---|---|
| Who has it | The voters, or only the leader | Whoever has no gap there | Everyone |
| When to ask | Once shards have stopped coming | At once | At a rate that pings steer |
| A late answer | Is used | Is used | Is dropped |
| Order | The lowest first | Consecutive, so one slow range holds up all | Any |

**The copies had drifted.** The command's way of writing a secret synced the file and not its folder. A power loss could so take a credential, a TLS key or a standby's papers after the command had reported them.
`a_new_credential_is_reported_only_once_its_file_and_its_folder_are_synced` now fails each of the two syncs in turn.

**A search for repeated text found none of this.** It listed 177 pairs of places in `crates/` that share six lines, of which 127 were boilerplate. Those of the rest that we read were signatures, lists of
arguments and the methods of one trait. Searching for one system call, and for functions of one name in several crates, found the real ones.

**Dead code** came to one method. Every setting is read. `pace_us` and three modes of `confirm` are set only by tests, but were documented in the first release. What still mentions that release reads what it stored.

**Words.** A *handover* is now only a change of committee, and a leader *steps down*. Only a request is *in doubt*. A node that has seen two checkpoints is *in conflict*, and *wary* while it hears no strangers.
A checkpoint that was "beyond doubt" is *pinned*. Earlier entries keep the old words.
